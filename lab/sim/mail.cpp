#include "sim/mail.h"

#include <algorithm>

namespace tidemesh::lab {
namespace {

// A thread whose peers receive more than they send would otherwise hoard without end.
constexpr size_t kMaxSparePackets = 4096;

thread_local std::vector<std::unique_ptr<Packet>> spare_packets;

// A packet was written by another core, and is about to be opened in place.
void prefetch(const Packet& packet, size_t size) {
  for (size_t at = 0; at < size; at += alignof(Packet)) __builtin_prefetch(&packet.datagram.bytes[at], 1);
}

}  // namespace

void RecyclePacket::operator()(Packet* packet) const {
  std::unique_ptr<Packet> owned{packet};
  if (spare_packets.size() < kMaxSparePackets) spare_packets.push_back(std::move(owned));
}

PacketPtr make_packet() {
  if (spare_packets.empty()) return PacketPtr{new Packet};
  PacketPtr packet{spare_packets.back().release()};
  spare_packets.pop_back();
  return packet;
}

void free_spare_packets() { spare_packets.clear(); }

void Inbox::post(PacketPtr packet) {
  Packet* posted = packet.release();
  posted->next = posted_.load(std::memory_order_relaxed);
  while (!posted_.compare_exchange_weak(posted->next, posted, std::memory_order_release,
                                        std::memory_order_relaxed)) {
  }
}

void Inbox::collect() {
  for (Packet* packet = posted_.exchange(nullptr, std::memory_order_acquire); packet; packet = packet->next) {
    __builtin_prefetch(packet->next);
    collected_.push_back({packet->envelope.due, packet->serial, PacketPtr{packet}, packet->datagram.size});
    std::ranges::push_heap(collected_, std::greater<>{});
  }
}

PacketPtr Inbox::take_next() {
  std::ranges::pop_heap(collected_, std::greater<>{});
  PacketPtr packet = std::move(collected_.back().packet);
  collected_.pop_back();
  if (!collected_.empty()) prefetch(*collected_.front().packet, collected_.front().size);
  return packet;
}

}  // namespace tidemesh::lab
