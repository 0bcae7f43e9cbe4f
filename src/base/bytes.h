#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace tidemesh {

static_assert(std::endian::native == std::endian::little, "the wire is little-endian, and so is this code");

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;

// Reads untrusted bytes. Reading past the end gives zeros and clears ok(), so a parser checks once, at its
// end.
class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  uint8_t u8() { return fixed<uint8_t>(); }
  uint16_t u16() { return fixed<uint16_t>(); }
  uint32_t u32() { return fixed<uint32_t>(); }
  uint64_t u64() { return fixed<uint64_t>(); }

  uint64_t varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint8_t byte = u8();
      value |= uint64_t{byte & 0x7fu} << shift;
      if (byte < 0x80) return value;
    }
    reject();
    return 0;
  }

  ByteView bytes(size_t count) {
    if (count > rest_.size()) {
      reject();
      return {};
    }
    const ByteView taken = rest_.first(count);
    rest_ = rest_.subspan(count);
    return taken;
  }

  void fill(MutableBytes out) {
    const ByteView taken = bytes(out.size());
    if (!taken.empty()) std::memcpy(out.data(), taken.data(), taken.size());
  }

  // For a parser that finds a value out of range.
  void reject() {
    ok_ = false;
    rest_ = {};
  }

  bool ok() const { return ok_; }
  bool empty() const { return rest_.empty(); }
  ByteView rest() const { return rest_; }

 private:
  template <typename T>
  T fixed() {
    T value{};
    fill({reinterpret_cast<uint8_t*>(&value), sizeof value});
    return value;
  }

  ByteView rest_;
  bool ok_ = true;
};

// Appends to a buffer, in the forms that Reader reads.
class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  void u8(uint8_t value) { out_.push_back(value); }
  void u16(uint16_t value) { fixed(value); }
  void u32(uint32_t value) { fixed(value); }
  void u64(uint64_t value) { fixed(value); }

  void varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) u8(static_cast<uint8_t>(value | 0x80));
    u8(static_cast<uint8_t>(value));
  }

  void bytes(ByteView view) { out_.insert(out_.end(), view.begin(), view.end()); }

  size_t size() const { return out_.size(); }
  // Takes back all that was written after that.
  void cut_to(size_t size) { out_.resize(size); }

 private:
  template <typename T>
  void fixed(T value) {
    for (size_t i = 0; i < sizeof value; ++i) u8(static_cast<uint8_t>(value >> (8 * i)));
  }

  Bytes& out_;
};

}  // namespace tidemesh
