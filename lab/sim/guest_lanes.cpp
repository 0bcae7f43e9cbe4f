#include "sim/guest_lanes.h"

namespace tidemesh::lab {

void GuestLanes::read(Instant now) {
  for (size_t id = 0; id < lanes_.size(); ++id) {
    auto& [connection, opened] = lanes_[id];
    if (!connection || !connection->is_open()) continue;
    if (!std::exchange(opened, true)) send(now, *connection, guest::LanePing{terms->token});
    while (const std::optional<webrtc::Message> message = connection->poll_message()) {
      if (message->channel == guest::timely_channel) answered_at_[id] = now;
    }
  }
}

void GuestLanes::tick(Instant now) {
  using Kind = roaming::Command::Kind;
  if (!terms) return;
  for (const auto [kind, id] : rules_.tick(now, {terms->lanes, terms->loss}, answered_at_)) {
    if (kind == Kind::ping) {
      send(now, *lanes_[id].connection, guest::LanePing{terms->token});
    } else {
      lanes_[id] = {kind == Kind::dial ? connections_.dial(door_) : nullptr};
      answered_at_[id] = kLongAgo;
    }
  }
}

void GuestLanes::send(Instant now, const guest::Publish& frame, PeerConnection& main_line,
                      Duration its_silence) {
  for (auto& [id, bytes] : rules_.cut(now, guest::encode(frame), its_silence))
    send(now, id == roaming::Lanes::kMainLine ? main_line : *lanes_[id].connection,
         guest::Symbol{std::move(bytes)});
}

void GuestLanes::restart(const guest::Door& latest) {
  door_ = latest;
  for (const Lane& lane : lanes_) {
    if (lane.connection) lane.connection->restart(door_);
  }
}

void GuestLanes::send(Instant now, PeerConnection& by, const guest::Request& request) const {
  if (by.is_open()) by.send({guest::timely_channel, guest::encode(request), now + deadline_});
}

}  // namespace tidemesh::lab
