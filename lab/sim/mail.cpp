#include "sim/mail.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"

namespace tidemesh::lab {
namespace {

// A thread whose peers receive more than they send would otherwise hoard without end.
constexpr size_t kMaxSparePackets = 4096;

thread_local std::vector<std::unique_ptr<Packet>> spare_packets;

}  // namespace

void RecyclePacket::operator()(Packet* packet) const {
  std::unique_ptr<Packet> owned{packet};
  if (spare_packets.size() < kMaxSparePackets) spare_packets.push_back(std::move(owned));
}

PacketPtr make_packet() {
  if (spare_packets.empty()) return PacketPtr{new Packet};
  PacketPtr packet{spare_packets.back().release()};
  spare_packets.pop_back();
  packet->datagram.from_fresh_port = false;
  return packet;
}

void free_spare_packets() { spare_packets.clear(); }

void Inbox::post(PacketPtr packet) {
  Packet* posted = packet.release();
  std::atomic<Packet*>& top = posted_[posted->serial % kStacks];
  posted->next = top.load(std::memory_order_relaxed);
  while (!top.compare_exchange_weak(posted->next, posted, std::memory_order_release,
                                    std::memory_order_relaxed)) {
  }
}

void Inbox::collect() {
  constexpr size_t kHeaderBytes = offsetof(Packet, datagram.bytes);
  std::array<Packet*, kStacks> tops{};
  for (size_t stack = 0; stack < kStacks; ++stack) {
    if (!posted_[stack].load(std::memory_order_relaxed)) continue;
    tops[stack] = posted_[stack].exchange(nullptr, std::memory_order_acquire);
    prefetch(tops[stack], kHeaderBytes);
  }
  for (bool more = true; std::exchange(more, false);) {
    for (Packet*& top : tops) {
      if (!top) continue;
      Packet* const packet = std::exchange(top, top->next);
      if (top) prefetch(top, kHeaderBytes);
      collected_.push_back({packet->envelope.due, packet->serial, PacketPtr{packet}, packet->datagram.size});
      std::ranges::push_heap(collected_, std::greater<>{});
      more = true;
    }
  }
}

PacketPtr Inbox::take_next() {
  std::ranges::pop_heap(collected_, std::greater<>{});
  PacketPtr packet = std::move(collected_.back().packet);
  collected_.pop_back();
  return packet;
}

}  // namespace tidemesh::lab
