#pragma once

#include <deque>

#include "mesh/mesh.h"
#include "relay/parcel_queue.h"

namespace tidemesh {

// What is on its way to members on this node's own LAN. It does not touch the line, so no cap counts it and
// nothing paces it.
class LanQueue {
 public:
  explicit LanQueue(Mesh& mesh) : mesh_(mesh) {}

  // In a datagram of its own.
  void send(Peer to, SharedBytes payload) {
    if (payloads_.size() < kMaxPayloads) payloads_.emplace_back(to, std::move(payload));
  }
  // With other small records for that member.
  void send_control(Peer to, ByteView record) {
    const auto last = std::ranges::find(control_.rbegin(), control_.rend(), to, &Records::first);
    const bool fits = last != control_.rend() && last->second.size() + record.size() <= kMaxPayloadBytes;
    Writer{fits ? last->second : control_.emplace_back(to, Bytes{}).second}.bytes(record);
  }

  bool empty() const { return control_.empty() && payloads_.empty(); }
  bool poll_transmit(Instant now, Datagram& out) {
    bool sealed = false;
    for (; !sealed && !control_.empty(); control_.pop_front())
      sealed = seal(now, control_.front().first, control_.front().second, out);
    for (; !sealed && !payloads_.empty(); payloads_.pop_front())
      sealed = seal(now, payloads_.front().first, *payloads_.front().second, out);
    return sealed;
  }

 private:
  // The host empties the queue in every turn. This is the largest frame for each member of a large site.
  static constexpr size_t kMaxPayloads = 16'384;
  using Records = std::pair<Peer, Bytes>;

  bool seal(Instant now, Peer to, ByteView payload, Datagram& out) {
    return mesh_.link(to).on_site && mesh_.seal(now, to, payload, out);
  }

  Mesh& mesh_;
  std::deque<Records> control_;
  std::deque<std::pair<Peer, SharedBytes>> payloads_;
};

}  // namespace tidemesh
