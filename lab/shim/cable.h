#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <span>

namespace tidemesh::lab {

// Names the file that holds a process's Cable, if it has one.
inline constexpr const char* kCableVariable = "TIDEMESH_LAB_CABLE";

// Datagrams from one thread to another, which may be in another process and may die at any moment. It begins
// again at the front whenever it is empty, so that it mostly stays in the cache. All zeros is an empty one.
class DatagramQueue {
 public:
  struct Header {
    int64_t at_ns;
    uint32_t ip;
    uint16_t port;
    uint16_t size;
  };

  // False if it is full.
  bool push(const Header& header, const void* bytes) {
    const uint64_t marks = marks_.load(std::memory_order_acquire);
    const bool is_empty = read_of(marks) == written_of(marks);
    if (is_empty) marks_.store(0, std::memory_order_relaxed);
    const size_t at = is_empty ? 0 : written_of(marks), length = sizeof header + header.size;
    if (at + length > bytes_.size()) return false;
    std::memcpy(bytes_.data() + at, &header, sizeof header);
    std::memcpy(bytes_.data() + at + sizeof header, bytes, header.size);
    marks_.fetch_add(length, std::memory_order_release);
    return true;
  }

  // Calls `visit(header, bytes)` for up to `most`, and returns how many that were.
  size_t take(size_t most, const auto& visit) {
    const uint64_t marks = marks_.load(std::memory_order_acquire);
    size_t at = read_of(marks), count = 0;
    for (; at < written_of(marks) && count < most; ++count) {
      Header header{};
      std::memcpy(&header, bytes_.data() + at, sizeof header);
      visit(header, std::span<const uint8_t>{bytes_}.subspan(at + sizeof header, header.size));
      at += sizeof header + header.size;
    }
    if (count > 0) marks_.fetch_add((at - read_of(marks)) << 32, std::memory_order_release);
    return count;
  }

 private:
  static size_t read_of(uint64_t marks) { return marks >> 32; }
  static size_t written_of(uint64_t marks) { return static_cast<uint32_t>(marks); }

  alignas(64) std::atomic<uint64_t> marks_;
  alignas(64) std::array<uint8_t, 3 << 20> bytes_;  // about what the node's socket holds
};

// Memory that a node shares with the switch, by which their datagrams need not cross the kernel.
struct Cable {
  // The node reads at its own beat. While it waits for its socket instead, only the kernel can wake it.
  std::atomic<bool> is_polled;
  DatagramQueue to_switch;  // stamped by CLOCK_BOOTTIME
  DatagramQueue to_node;    // by CLOCK_REALTIME, as the kernel would
};

}  // namespace tidemesh::lab
