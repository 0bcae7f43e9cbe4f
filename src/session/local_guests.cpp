#include "session/local_guests.h"

#include "base/text.h"
#include "client/codec.h"

namespace tidemesh {

Result<> LocalGuests::set(Instant now, const api::SetGuest& request) {
  if (as_typed(request.name).empty() || !meeting::is_label(request.name))
    return fail("a guest's name must be 1 to {} bytes of plain UTF-8", api::kMaxNameBytes);
  if (guests_.size() >= kMost && !guests_.contains(request.number))
    return fail("a client may bring at most {} guests", kMost);
  return guests_.try_emplace(request.number, node_, request).first->second.set(now, request);
}

Result<> LocalGuests::speak(Instant now, Instant handed_at, const api::GuestSpeech& request) {
  return find(request.number).map([&](LocalGuest* guest) { guest->speak(now, handed_at, request); });
}

Result<> LocalGuests::set_hand(Instant now, const api::GuestHand& request) {
  return find(request.number).map([&](LocalGuest* guest) { guest->set_hand(now, request.up); });
}

Result<> LocalGuests::vote(Instant now, const api::GuestVote& request) {
  return find(request.number).and_then([&](LocalGuest* guest) { return guest->vote(now, request); });
}

Result<> LocalGuests::drop(Instant now, const api::DropGuest& request) {
  return find(request.number).map([&](LocalGuest* guest) {
    guest->leave(now);
    guests_.erase(request.number);
  });
}

void LocalGuests::disconnect(Instant now) {
  for (auto& [number, guest] : guests_) guest.disconnect(now);
}

bool LocalGuests::tend(Instant now, Bytes& out) {
  bool needs_turn = false;
  for (auto& [number, guest] : guests_) {
    needs_turn |= guest.tend(now);
    if (const std::optional<api::GuestState> state = guest.poll_state(now)) api::encode(*state, out);
  }
  return needs_turn;
}

Result<LocalGuest*> LocalGuests::find(uint32_t number) {
  const auto found = guests_.find(number);
  if (found == guests_.end()) return fail("this client has no guest {}; send set_guest first", number);
  return &found->second;
}

}  // namespace tidemesh
