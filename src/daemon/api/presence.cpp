#include "daemon/api/presence.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr Duration kReloadsWithin = 10s;
// A command that only asks is done by then. One that follows the chat is not.
constexpr Duration kAsksWithin = 30s;

}  // namespace

void Presence::note_nobody(Instant now) {
  note_lasting_clients(now);
  if (std::exchange(is_presumed_, false)) meeting_.withdraw_visit(now);
}

void Presence::note_lasting_clients(Instant now) {
  is_presumed_ = is_presumed_ && std::ranges::all_of(connected_at_, [&](const auto& each) {
                   return now < each.second + kAsksWithin;
                 });
}

void Presence::join(Instant now, const ApiSession& client) {
  words_[&client] = Word::joined;
  outlasts_clients_ = has_left_ = false;
  has_had_join_ = true;
  set_joined(now, true);
}

void Presence::leave(Instant now, const ApiSession& client) {
  words_[&client] = Word::left;
  outlasts_clients_ = false;
  has_left_ = is_anybody_in();
  set_joined(now, is_anybody_in());
}

void Presence::take_part(Instant now, const ApiSession& client) {
  if (words_.try_emplace(&client, Word::takes_part).first->second != Word::left) set_joined(now, true);
}

void Presence::disconnect(Instant now, const ApiSession& client) {
  note_lasting_clients(now);
  connected_at_.erase(&client);
  const auto gone = words_.extract(&client);
  if (!gone || gone.mapped() == Word::left) return;
  has_left_ &= gone.mapped() != Word::joined;
  if (is_anybody_in() || outlasts_clients_) return;
  if (std::exchange(has_left_, false)) return set_joined(now, false);
  ends_at_ = now + kReloadsWithin;
  meeting_.set_unattended_since(now);
}

void Presence::tick(Instant now) {
  if (now < ends_at_) return;
  meeting_.note_stop();
  set_joined(now, false);
}

bool Presence::is_anybody_in() const {
  return std::ranges::any_of(words_, [](const auto& each) { return each.second != Word::left; });
}

void Presence::set_joined(Instant now, bool joined) {
  note_use();
  ends_at_ = kNever;
  meeting_.set_joined(now, joined);
  meeting_.set_unattended_since(kNever);
}

}  // namespace tidemesh
