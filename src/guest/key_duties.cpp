#include "guest/key_duties.h"

#include "guest/guests.h"

namespace tidemesh::guest {
namespace {

// For the round trip to the guest, and one loss on it. With the lead, that is still under a second.
constexpr Duration kSlack = 450ms;

}  // namespace

std::optional<DrawKey> KeyDuties::poll(Instant now, const meeting::BarrierNames& in_force, bool may_send,
                                       size_t lapsed, Listeners listeners, Duration extension) {
  advance(now);
  const std::optional<Duration> lead = schedule_.poll(now, in_force, may_send, lapsed, listeners);
  if (!lead) return std::nullopt;
  if (*lead == 0s) due_.clear();
  due_.emplace_back(*lead == 0s ? now : now + *lead + kSlack + extension, ++asked_);
  ++owed_;
  return DrawKey{asked_, *lead, in_force, listeners.audience};
}

bool KeyDuties::note_drawn(KeyNumber number) {
  if (owed_ == 0) return false;
  --owed_;
  // One that has had other hosts goes on from its last number.
  asked_ = std::max(asked_, std::min(number, kLastKeyNumber / 2));
  return true;
}

void KeyDuties::advance(Instant now) {
  for (; !due_.empty() && due_.front().first <= now; due_.pop_front()) least_ = due_.front().second;
}

bool KeyDuties::allows(Instant now, KeyNumber number) {
  advance(now);
  return number >= least_;
}

void Guests::ask_for_key(Instant now, GuestId id, Guest& guest) {
  const meeting::BarrierNames* in_force = keys_.barriers();
  if (in_force == nullptr) return;
  const bool may_send = guest.is_here() && meeting_.serves_guests();
  const Listeners listeners =
      may_send ? Listeners::of(meeting_.placement(), guest.hosting->pass.who) : Listeners{};
  if (auto draw = guest.keys.poll(now, *in_force, may_send, meeting_.lapsed(), listeners, guest.extension))
    outbox_.push_back({id, std::move(*draw), kNever, true});
}

void Guests::take_key(Instant now, Guest& guest, const MediaKey& key) {
  if (guest.is_here() && key.run == guest.run && guest.keys.note_drawn(key.number))
    keys_.take(now, guest.hosting->pass.who, key);
}

void Guests::give_keys(GuestId id, const Guest& guest, const PeerId& source, RunTag run, KeyNumber& given) {
  const KeyRing::Source* held = keys_.ring().find(source, run);
  if (held == nullptr || held->checked <= given || !guest.is_here() || !meeting_.serves_guests() ||
      meeting_.standing(guest.hosting->pass.who) != meeting::Standing::admitted)
    return;
  for (const MediaKey* key : held->checked_after(given)) {
    if (!meeting_.placement().hears(guest.hosting->pass.who, key->audience)) continue;
    outbox_.push_back({id, SourceKey{source, *key}, kNever, true});
    given = key->number;
  }
}

std::optional<AudienceId> Guests::audience_of(const PeerId& source, RunTag run, KeyNumber key) const {
  if (key == 0) return AudienceId::main_room;
  if (!keys_.ring().has(source, run, key)) return std::nullopt;
  return keys_.ring().find(source, run)->keys.at(key).key.audience;
}

// A silent microphone's next word should find its key there.
void Guests::follow_keys(Instant now) {
  for (auto& [id, guest] : guests_) {
    ask_for_key(now, id, guest);
    for (auto& [stream, taken] : guest.taken)
      give_keys(id, guest, streams_.at(stream).source, run_of(stream), taken.key);
  }
}

}  // namespace tidemesh::guest
