#include "meeting/history/handover.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kTakers = 2;  // one may crash, or lie
constexpr size_t kAskedAtOnce = 3;
constexpr Duration kAskAgainAfter = 300ms;
constexpr Duration kAnswersWithin = 1s;
// How long it waits with no progress, once one member who stays has it all, and before.
constexpr Duration kPatienceForASecond = 500ms;
constexpr Duration kPatience = 3s;
// Long after the last message, those who do not answer are not waited for, so that leaving costs no time.
constexpr Duration kSpreadsWithin = 10s;
constexpr Duration kPatienceWithSilence = 600ms;

}  // namespace

void Handover::begin(Instant now) { begun_at_ = std::min(begun_at_, now); }

size_t Handover::takers() const {
  return static_cast<size_t>(
      std::ranges::count_if(asked_, [](const auto& each) { return each.second.stays == true; }));
}

bool Handover::is_over(Instant now) const {
  if (!has_begun()) return false;
  if (takers() >= kTakers || mesh_.linked().empty()) return true;
  const bool all_have_answered = std::ranges::all_of(
      mesh_.members(), [&](Peer peer) { return asked_.contains(peer) && asked_.at(peer).stays.has_value(); });
  const bool is_needed = progress_at_ >= begun_at_ || begun_at_ < message_at_ + kSpreadsWithin;
  const Duration patience = is_needed ? kPatience : kPatienceWithSilence;
  const Instant patient_until =
      taken_at_ != kNever ? taken_at_ + kPatienceForASecond : std::max(begun_at_, progress_at_) + patience;
  return all_have_answered || now >= std::min(patient_until, begun_at_ + kLongestWait);
}

void Handover::handle(Instant now, Peer from, TakeOver) {
  const auto [leaver, is_new] = leavers_.try_emplace(from);
  leaver->second.is_told = false;
  if (!is_new || has_begun()) return;
  for (const Section section : exchange_.sections()) exchange_.fetcher(section).fetch_all_of(now, from);
}

void Handover::handle(Instant now, Peer from, TookOver answer) {
  const auto asked = asked_.find(from);
  if (asked == asked_.end() || asked->second.stays) return;
  asked->second.stays = answer.stays;
  if (answer.stays) taken_at_ = std::min(taken_at_, now);
}

void Handover::forget(Peer peer) {
  leavers_.erase(peer);
  // One that has taken it all hands it on before it goes.
  if (asked_.contains(peer) && asked_.at(peer).stays != true) asked_.erase(peer);
}

void Handover::pump(Instant now, const std::function<bool(Peer)>& trusts) {
  for (auto& [peer, leaver] : leavers_) {
    const auto is_fetching = [&](Section section) {
      return exchange_.fetcher(section).is_fetching_from(peer);
    };
    if (!leaver.arrivals && !has_begun() && std::ranges::none_of(exchange_.sections(), is_fetching))
      leaver.arrivals = archive_.arrivals();
    const bool is_safe = leaver.arrivals && archive_.has_saved_chat(*leaver.arrivals);
    if (!leaver.is_told && (is_safe || has_begun()))
      leaver.is_told = outbox_.send(peer, TookOver{leaver.arrivals.has_value()}, Outbox::Priority::own);
  }
  if (has_begun() && !is_over(now)) ask(now, trusts);
}

void Handover::ask(Instant now, const std::function<bool(Peer)>& trusts) {
  size_t awaited = takers();
  for (const auto& [peer, asked] : asked_) awaited += !asked.stays && now < asked.since + kAnswersWithin;
  for (const Peer peer : mesh_.linked()) {
    if (awaited < kAskedAtOnce && trusts(peer) && !leavers_.contains(peer))
      awaited += asked_.try_emplace(peer, Asked{now}).second;
  }
  for (const auto& [peer, leaver] : leavers_) asked_.try_emplace(peer, Asked{now, kNever, false});
  // All whom it is linked to are leaving too.
  for (const Peer peer : mesh_.members()) {
    if (awaited >= kTakers) break;
    if (asked_.contains(peer)) continue;
    mesh_.want_link(now, peer);
    ++awaited;
  }
  for (auto& [peer, asked] : asked_) {
    if (asked.stays || now < asked.again_at) continue;
    asked.again_at = now + kAskAgainAfter;
    outbox_.send(peer, TakeOver{}, Outbox::Priority::own);
  }
}

}  // namespace tidemesh::meeting
