#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/datagram.h"
#include "network/port.h"

namespace tidemesh::lab {

// A datagram on its way. The sending node writes it and the receiving one reads it in place, with no copy.
struct alignas(64) Packet {
  Packet* next = nullptr;  // while it lies in an Inbox
  uint64_t serial = 0;     // unique in the run and the same in every replay, so it can break ties
  SocketIndex socket = 0;  // the sender's
  Envelope envelope;
  Datagram datagram;

  MutableBytes bytes() { return {datagram.bytes.data(), datagram.size}; }
};

// A serial is the sender's index above a count.
inline constexpr int kSerialCountBits = 44;
inline PeerIndex sender_of(const Packet& packet) {
  return static_cast<PeerIndex>(packet.serial >> kSerialCountBits);
}

struct RecyclePacket {
  void operator()(Packet* packet) const;
};
using PacketPtr = std::unique_ptr<Packet, RecyclePacket>;

// The one that this thread freed last, if there is one, since it is still in the cache. Its contents are
// stale.
PacketPtr make_packet();
// This thread keeps as many as were ever on their way at once. For those who measure the heap.
void free_spare_packets();

// The packets that are on their way to one peer.
class Inbox {
 public:
  ~Inbox() { collect(); }

  // From any thread, at any time.
  void post(PacketPtr packet);
  void expect_post() const { __builtin_prefetch(&posted_, 1); }

  // The rest is for the thread that runs the peer. collect() takes in all that has been posted so far.
  void collect();
  Duration next_due() const { return collected_.empty() ? Duration::max() : collected_.front().due; }
  PacketPtr take_next();
  // Calls `visit(packet, size)` for each that is due before `end`, in any order.
  void peek(Duration end, auto&& visit, size_t at = 0) const {
    if (at >= collected_.size() || collected_[at].due >= end) return;
    visit(*collected_[at].packet, collected_[at].size);
    peek(end, visit, 2 * at + 1);
    peek(end, visit, 2 * at + 2);
  }

 private:
  struct Entry {
    Duration due;
    uint64_t serial;
    PacketPtr packet;
    size_t size;  // kept here, so that its bytes can be fetched without first waiting for their size

    bool operator>(const Entry& other) const {
      return due != other.due ? due > other.due : serial > other.serial;
    }
  };

  // On a cache line of their own, since other threads fight over it. One stack would have to be fetched a
  // packet at a time.
  static constexpr size_t kStacks = 8;
  alignas(64) std::array<std::atomic<Packet*>, kStacks> posted_{};
  alignas(64) std::vector<Entry> collected_;  // a heap, soonest first
};

}  // namespace tidemesh::lab
