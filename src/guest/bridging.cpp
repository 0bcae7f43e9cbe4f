#include "guest/guests.h"

// Guests on a field line. They are sent none of the meeting's frames: src/field makes a stream for them.
namespace tidemesh::guest {

bool Guests::bridge(GuestId id) {
  const auto found = guests_.find(id);
  if (found == guests_.end() || !found->second.greeted) return false;
  found->second.is_bridged = true;
  return true;
}

const PeerId* Guests::listener(GuestId id) const {
  const auto found = guests_.find(id);
  if (found == guests_.end() || !is_served(found->second)) return nullptr;
  const PeerId& who = found->second.hosting->pass.who;
  return meeting_.standing(who) == meeting::Standing::admitted ? &who : nullptr;
}

std::optional<StreamId> Guests::first_video(GuestId id) const {
  if (listener(id) == nullptr) return std::nullopt;
  const std::vector<StreamId>& streams = guests_.at(id).fitting;
  const auto first = std::ranges::find(streams, Track::video, track_of);
  return first == streams.end() ? std::nullopt : std::optional{*first};
}

// Only under a key that could be given to the guest: this node has the orders that it names.
void Guests::hand_to_bridge(PlayFrame frame, KeyNumber key) {
  if (key != 0) {
    const KeyRing::Source* held = keys_.ring().find(frame.source, run_of(frame.stream));
    if (held == nullptr || held->checked < key || !held->keys.contains(key)) return;
    frame.audience = held->keys.at(key).key.audience;
    Aead cipher{held->keys.at(key).key.secret};
    mask_frame(cipher, track_of(frame.stream), frame.number, frame.data);
  }
  bridged_.push_back(std::move(frame));
}

}  // namespace tidemesh::guest
