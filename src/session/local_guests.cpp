#include "session/local_guests.h"

#include "base/text.h"
#include "client/codec.h"

namespace tidemesh {

Result<> LocalGuests::set_link(const api::SetGuestLink& request) {
  // Those who come by one that is refused must not get in by an earlier one.
  link_.emplace();
  return Invitation::parse(request.text).and_then([this](const Invitation& link) -> Result<> {
    if (link.secret != node_.insides().config.invitation.secret)
      return fail("that link is another meeting's");
    link_ = link;
    return {};
  });
}

void LocalGuests::follow_removals() {
  follows_removals_ = true;
  orders_followed_.reset();
  told_removed_.reset();
}

Result<> LocalGuests::set(Instant now, const api::SetGuest& request) {
  if (as_typed(request.name).empty() || !meeting::is_label(request.name))
    return fail("a guest's name must be 1 to {} bytes of plain UTF-8", api::kMaxNameBytes);
  if (guests_.size() >= kMost && !guests_.contains(request.number))
    return fail("a client may bring at most {} guests", kMost);
  node_.meeting().stay_for_callers(now);
  const std::optional<Seed>& ticket = link_ ? link_->ticket : node_.meeting().ticket();
  return guests_.try_emplace(request.number, node_, request, ticket).first->second.set(now, request);
}

Result<> LocalGuests::speak(Instant now, Instant handed_at, const api::GuestSpeech& request) {
  return find(request.number).map([&](LocalGuest* guest) { guest->speak(now, handed_at, request); });
}

Result<> LocalGuests::skip_speech(Instant now, const api::GuestGap& request) {
  constexpr uint32_t kMostFrames = 180'000;  // an hour
  if (request.frames > kMostFrames) return fail("a gap may have at most {} frames", kMostFrames);
  return find(request.number).map([&](LocalGuest* guest) { guest->skip_speech(now, request.frames); });
}

Result<> LocalGuests::tally_speech(Instant now, const api::Tally& request) {
  if (!request.is_whole) return fail("tell of a guest's holes with guest_gap");
  return find(request.number).map([&](LocalGuest* guest) { guest->tally_speech(now); });
}

Result<> LocalGuests::set_hand(Instant now, const api::GuestHand& request) {
  return find(request.number).map([&](LocalGuest* guest) { guest->set_hand(now, request.up); });
}

Result<> LocalGuests::speak_to(const api::GuestSpeakTo& request) {
  return find(request.number).map([&](LocalGuest* guest) { guest->speak_to(request.audience); });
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

Result<> LocalGuests::lose(Instant now, Instant heard_at, uint32_t number) {
  return find(number).map([&](LocalGuest* guest) {
    guest->lose(now, heard_at);
    guests_.erase(number);
  });
}

void LocalGuests::disconnect(Instant now) {
  for (auto& [number, guest] : guests_) guest.disconnect(now);
}

bool LocalGuests::tend(Instant now, Bytes& out) {
  if (follows_removals_) tell_of_removals(out);
  bool needs_turn = false;
  for (auto& [number, guest] : guests_) {
    needs_turn |= guest.tend(now);
    guest.tell(now, out);
  }
  return needs_turn;
}

void LocalGuests::tell_of_removals(Bytes& out) {
  const meeting::Log& log = node_.meeting().log();
  const uint64_t orders = log.hash(meeting::Section::orders);
  // While it catches up, it may have a removal and lack the order that undoes it.
  if (!node_.meeting().serves_guests() || std::exchange(orders_followed_, orders) == orders) return;
  if (std::exchange(told_removed_, log.removed()) != log.removed())
    api::encode(api::Removed{{log.removed().begin(), log.removed().end()}}, out);
}

Result<LocalGuest*> LocalGuests::find(uint32_t number) {
  const auto found = guests_.find(number);
  if (found == guests_.end()) return fail("this client has no guest {}; send set_guest first", number);
  return &found->second;
}

}  // namespace tidemesh
