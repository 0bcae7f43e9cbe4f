#include "sim/line.h"

#include <algorithm>

#include "base/prefetch.h"

namespace tidemesh::lab {
namespace {

// About what a 4 MB receive buffer holds. Only a paused node fills it.
constexpr size_t kSocketDatagrams = 2048;
// A serial is the sender's index above a count.
constexpr int kSerialCountBits = 44;

}  // namespace

Line::Line(const Scenario& scenario, const Cast& cast, PeerIndex peer, std::span<Inbox> inboxes)
    : port_(scenario, cast, peer),
      stranger_(scenario.seed, peer),
      inboxes_(inboxes),
      inbox_(inboxes[peer]),
      next_serial_(uint64_t{peer} << kSerialCountBits) {}

void Line::send(Duration now, PacketPtr packet) {
  const Copies copies = port_.send(now, packet->datagram.to, packet->datagram.size);
  if (copies.count == 2) {
    PacketPtr twin = make_packet();
    twin->datagram = packet->datagram;
    post(now, copies.envelopes[1], std::move(twin));
  }
  if (copies.count > 0) post(now, copies.envelopes[0], std::move(packet));
}

void Line::expect_to_send(const Address& to) const {
  const std::optional<PeerIndex> receiver = peer_seen_at(to);
  if (!receiver || *receiver >= inboxes_.size()) return;
  port_.expect_to_send(*receiver);
  inboxes_[*receiver].expect_post();
}

void Line::collect(Duration end, Node* node) {
  for (const Arrival& arrival : socket_) {
    if (arrival.at >= end || !node) break;
    prefetch(*arrival.packet);
  }
  inbox_.collect();
  const Duration due_by = end - port_.link().access;
  inbox_.peek(due_by, [](const Packet& packet, size_t size) {
    prefetch(&packet, offsetof(Packet, datagram.bytes) + size);
  });
  inbox_.peek(due_by, [&](const Packet& packet, size_t) {
    port_.expect_to_receive(static_cast<PeerIndex>(packet.serial >> kSerialCountBits));
    if (node) node->expect_datagram(packet.datagram.view());
  });
}

void Line::post(Duration now, const Envelope& envelope, PacketPtr packet) {
  packet->serial = next_serial_++;
  packet->envelope = envelope;
  packet->envelope.due = std::max(envelope.due, now + kLeastDelay);
  inboxes_[envelope.receiver].post(std::move(packet));
}

Duration Line::next_due() const {
  const Duration due = std::min(inbox_.next_due(), stranger_.next_due());
  return due == Duration::max() ? due : due + port_.link().access;
}

void Line::admit_next(bool listening) {
  PacketPtr packet = next_from_outside();
  const auto at = port_.receive(packet->envelope, packet->bytes());
  if (at && listening && socket_.size() < kSocketDatagrams) socket_.push_back({*at, std::move(packet)});
}

PacketPtr Line::next_from_outside() {
  if (inbox_.next_due() <= stranger_.next_due()) {
    PacketPtr packet = inbox_.take_next();
    stranger_.overhear(packet->envelope, packet->bytes());
    return packet;
  }
  Bytes forged;
  PacketPtr packet = make_packet();
  packet->envelope = stranger_.forge(port_.outside(), forged);
  packet->datagram.size = forged.size();
  std::ranges::copy(forged, packet->datagram.bytes.begin());
  return packet;
}

Line::Arrival Line::read() {
  Arrival arrival = std::move(socket_.front());
  socket_.pop_front();
  return arrival;
}

}  // namespace tidemesh::lab
