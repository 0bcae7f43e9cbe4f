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
  Envelope envelope;
  Datagram datagram;

  MutableBytes bytes() { return {datagram.bytes.data(), datagram.size}; }
};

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

  // The rest is for the thread that runs the peer. collect() takes in all that has been posted so far.
  void collect();
  Duration next_due() const { return collected_.empty() ? Duration::max() : collected_.front().due; }
  PacketPtr take_next();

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

  // A stack, on a cache line of its own, since other threads fight over it.
  alignas(64) std::atomic<Packet*> posted_ = nullptr;
  alignas(64) std::vector<Entry> collected_;  // a heap, soonest first
};

}  // namespace tidemesh::lab
