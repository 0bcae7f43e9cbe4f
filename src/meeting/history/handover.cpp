#include "meeting/history/handover.h"

#include <ranges>

namespace tidemesh::meeting {
namespace {

constexpr size_t kTakers = 2;  // one may crash, or lie
constexpr size_t kAskedAtOnce = 3;
constexpr int kMostFetching = 6;  // they share this node's line
constexpr Duration kAskAgainAfter = 300ms;
constexpr Duration kAnswersWithin = 1s;
// How long it waits with no progress: once one member who stays has it all, before, and for one who says that
// it is fetching. A walk that has lost a letter can rest for 8 s.
constexpr Duration kPatienceForASecond = 500ms;
constexpr Duration kPatience = 3s;
constexpr Duration kPatienceWithAFetcher = 15s;
// If others are known to have it all, those who do not answer are not waited for, so leaving costs no time.
constexpr Duration kPatienceWithSilence = 600ms;

// Without a word on its end a visit is still listed, and is shown as last heard.
bool only_ends_a_visit(const Entry& entry) {
  const auto* visit = entry.as<Attended>();
  return entry.as<LastHeard>() != nullptr || (visit != nullptr && visit->end != End::open);
}

}  // namespace

bool Handover::Asked::is_fetching(Instant now) const {
  return !stays && now < progress_at + kPatienceWithAFetcher;
}

void Handover::begin(Instant now) { begun_at_ = std::min(begun_at_, now); }

void Handover::note(const Entry& entry) {
  if (only_ends_a_visit(entry)) return;
  holders_[entry.section()].clear();
  unshown_.insert(entry.section());
}

size_t Handover::takers() const {
  return static_cast<size_t>(
      std::ranges::count_if(asked_, [](const auto& each) { return each.second.stays == true; }));
}

bool Handover::may_stay(Peer peer) const {
  return !leavers_.contains(peer) && peek(asked_, peer).stays != false;
}

uint64_t Handover::entries_fetched() const {
  uint64_t most = 0;
  for (const Asked& asked : asked_ | std::views::values) most = std::max(most, asked.fetched);
  return most;
}

bool Handover::is_last_holder() const {
  // Equal sums show only what is in memory. One who says that it is not done may have no room on its disk.
  const auto keeps = [&](Peer peer) { return may_stay(peer) && peek(asked_, peer).progress_at == kLongAgo; };
  const auto all_go = [&](const std::set<Peer>& holders) { return std::ranges::none_of(holders, keeps); };
  return takers() == 0 && (had_backlog_ || std::ranges::any_of(holders_ | std::views::values, all_go));
}

bool Handover::is_over(Instant now) const {
  if (!has_begun()) return false;
  const auto has_answered = [&](Peer peer) { return peek(asked_, peer).stays.has_value(); };
  if (takers() >= kTakers || now >= begun_at_ + kLongestWait ||
      std::ranges::all_of(mesh_.members(), has_answered))
    return true;
  if (taken_at_ != kNever) return now >= taken_at_ + kPatienceForASecond;
  if (std::ranges::any_of(asked_, [&](const auto& each) { return each.second.is_fetching(now); }))
    return false;
  // Behind a backlog on a thin line, even the question can take seconds to leave.
  if (is_last_holder())
    return now >= std::max(begun_at_, progress_at_) + (had_backlog_ ? kPatienceWithAFetcher : kPatience);
  return mesh_.linked().empty() || now >= begun_at_ + kPatienceWithSilence;
}

bool Handover::may_any_stay() const {
  return std::ranges::any_of(mesh_.members(), std::bind_front(&Handover::may_stay, this)) ||
         mesh_.has_given_any_up();
}

Result<> Handover::check(bool may_go_on) const {
  const auto is_here = [&](Peer peer) { return may_stay(peer) && !mesh_.is_suspected(peer); };
  const bool is_needed = had_backlog_ || may_go_on || std::ranges::any_of(mesh_.members(), is_here) ||
                         (!unshown_.empty() && may_any_stay());
  if (!is_last_holder() || !is_needed) return {};
  return fail("no member who stays has confirmed all the chat and visits");
}

bool Handover::awaits_disk() const {
  return std::ranges::any_of(leavers_ | std::views::values, [&](const Leaver& leaver) {
    return leaver.arrivals && !archive_.has_saved(*leaver.arrivals);
  });
}

void Handover::handle(Instant now, Peer from, TakeOver) {
  const auto [found, is_new] = leavers_.try_emplace(from);
  Leaver& leaver = found->second;
  leaver.is_told = false;
  if (has_begun() && !leaver.arrivals) return;
  TookOver report{TookOver::Stage::fetching};
  for (const Section section : exchange_.sections()) {
    Fetcher& fetcher = exchange_.fetcher(section);
    // A walk that has stalled, or lost its link, is dropped.
    if (is_new || (!leaver.arrivals && !fetcher.has_all_of(from) && !fetcher.is_fetching_from(from)))
      fetcher.fetch_all_of(now, from);
    report.fetched += fetcher.fetched_for(from);
  }
  if (!is_new) outbox_.send(from, report, Outbox::Priority::own);
}

void Handover::handle(Instant now, Peer from, TookOver answer) {
  const auto found = asked_.find(from);
  if (found == asked_.end() || found->second.stays) return;
  Asked& asked = found->second;
  if (answer.stage != TookOver::Stage::fetching) {
    asked.stays = answer.stage == TookOver::Stage::done;
    if (*asked.stays) taken_at_ = std::min(taken_at_, now);
  } else if (std::exchange(asked.fetched, answer.fetched) < answer.fetched || asked.progress_at == kLongAgo) {
    progress_at_ = asked.progress_at = now;
  }
}

bool Handover::has_seen_go(const PeerId& id) const {
  const std::optional<Peer> peer = mesh_.find(id);
  return peer ? !may_stay(*peer) : said_goodbye_.contains(id);
}

void Handover::forget(Peer peer, bool is_silent) {
  const PeerId& id = mesh_.member(peer).id;
  is_silent ? void(said_goodbye_.erase(id)) : void(said_goodbye_.insert(id));
  leavers_.erase(peer);
  for (std::set<Peer>& holders : holders_ | std::views::values) holders.erase(peer);
  // One that has taken it all hands it on before it goes.
  if (asked_.contains(peer) && asked_.at(peer).stays != true) asked_.erase(peer);
}

void Handover::pump(Instant now, const std::function<bool(Peer)>& trusts) {
  for (auto& [peer, leaver] : leavers_) {
    const auto has_all = [&](Section section) { return exchange_.fetcher(section).has_all_of(peer); };
    if (!leaver.arrivals && !has_begun() && std::ranges::all_of(exchange_.sections(), has_all))
      leaver.arrivals = archive_.arrivals();
    if (leaver.is_told || !((leaver.arrivals && archive_.has_saved(*leaver.arrivals)) || has_begun()))
      continue;
    const TookOver answer{leaver.arrivals ? TookOver::Stage::done : TookOver::Stage::leaving};
    leaver.is_told = outbox_.send(peer, answer, Outbox::Priority::own);
  }
  had_backlog_ |= has_begun() && outbox_.has_backlog(now);
  if (has_begun() && !is_over(now)) ask(now, trusts);
}

void Handover::ask(Instant now, const std::function<bool(Peer)>& trusts) {
  size_t awaited = takers();
  int fetching = 0;
  for (const Asked& asked : asked_ | std::views::values) {
    awaited += !asked.stays && now < asked.since + kAnswersWithin;
    fetching += asked.is_fetching(now);
  }
  if (fetching >= kMostFetching) awaited = kAskedAtOnce;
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
