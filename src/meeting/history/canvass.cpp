#include "meeting/history/canvass.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// Questions that come within this time share a wave.
constexpr Duration kLeastGap = 200ms;
// Before a wave that has missed somebody on every link is tried again.
constexpr Duration kWideGap = 1s;
constexpr Duration kAskAgainAfter = 400ms;
// Among hundreds some branch is always slow to end. From then on a node echoes each run as it comes, and does
// not wait to be asked: see journal/whole-by-evidence.md.
constexpr Duration kEchoesUnaskedAfter = 250ms;
// So many take about as long as a link takes to be found dead.
constexpr int kMostUnanswered = 7;
// A while longer than any asker waits.
constexpr Duration kWaveLasts = 15s;
// One that is stuck behind a thin line may get round it the next time.
constexpr Duration kStuckAfter = 4s;
constexpr size_t kFewLinks = 8;
// A node that hundreds gossip with passes a wave to the rest later. Most have had it from others by then.
constexpr size_t kMostAskedAtOnce = 40;
constexpr size_t kCrowdedAbove = 200;
constexpr size_t kSpareParents = 3;
constexpr size_t kMostWaves = 4096;  // every node of the largest meeting asks at once, and again
constexpr double kShareOfPace = 0.5;
constexpr size_t kMostBytesAtOnce = 2000;  // of each kind
constexpr size_t kLetterBytes = 56;
constexpr size_t kWaveBytes = 12;

}  // namespace

void Canvass::want(Section section, Instant since, Instant now) const {
  const Inquiry& inquiry = inquiries_[history_place(section)];
  inquiry.wanted_since = std::max(inquiry.wanted_since, since);
  inquiry.wanted_at = now;
  inquiry.has_missed |= since <= inquiry.findings.ended;
}

void Canvass::begin_own_waves(Instant now) {
  for (const Section section : kHistorySections) {
    Inquiry& inquiry = inquiries_[history_place(section)];
    if (inquiry.wanted_at + kLeastGap < now) continue;
    const bool is_repeat = inquiry.wanted_since <= inquiry.began_at;
    Duration gap = is_repeat && inquiry.was_wide ? kWideGap : kLeastGap;
    if (is_repeat && inquiry.findings.ended < inquiry.began_at) gap = kStuckAfter;
    if (now < inquiry.began_at + gap) continue;
    // A stream of new questions must not keep an old one from its second try.
    inquiry.was_wide = is_repeat || inquiry.has_missed || mesh_.members().size() <= kFewLinks;
    inquiry.has_missed = false;
    inquiry.began_at = now;
    inquiry.wanted_at = kLongAgo;
    join(now, uint64_t{static_cast<uint32_t>(mesh_.self().run)} << 32 | ++waves_,
         {section, inquiry.was_wide, now, std::nullopt});
  }
}

void Canvass::join(Instant now, uint64_t id, Share share) {
  // One that is still fetching would hold up the echoes of all behind it.
  const bool passes_on = !share.parent || share.is_wide ||
                         (exchange_.fetcher(Section::chat).has_caught_up() &&
                          exchange_.fetcher(Section::visits).has_caught_up());
  std::vector<Peer> peers;
  if (passes_on) peers = mesh_.partners(now);
  if (share.is_wide) peers.assign(mesh_.linked().begin(), mesh_.linked().end());
  for (const Peer peer : peers) {
    const Instant ask_at = share.branches.size() < kMostAskedAtOnce ? kLongAgo : now + kAskAgainAfter;
    if (peer != share.parent) share.branches.emplace(peer, Branch{.ask_at = ask_at});
  }
  shares_.insert_or_assign(id, std::move(share));
  by_age_.push_back(id);
  busy_.insert(id);
}

void Canvass::handle(Instant now, Peer from, const Wave& wave) {
  const auto found = shares_.find(wave.id);
  if (found == shares_.end()) {
    if (shares_.size() < kMostWaves) join(now, wave.id, {wave.section, wave.is_wide, now, from});
    return;
  }
  Share& share = found->second;
  if (share.parent == from) {
    share.parent_has = wave.has;
    share.owes_echo = true;
    busy_.insert(wave.id);
    return;
  }
  // Two that pass it to each other have both had it from elsewhere, and need say no more.
  const auto branch = share.branches.find(from);
  const bool has_crossed = branch != share.branches.end() && branch->second.unanswered > 0;
  if (branch != share.branches.end()) branch->second.has_ended = true;
  if (!has_crossed && to_decline_.size() < kMostWaves) to_decline_.emplace(from, wave.id);
}

void Canvass::handle(Instant now, Peer from, const Echo& echo) {
  const auto share = shares_.find(echo.id);
  if (share == shares_.end() || !share->second.branches.contains(from)) return;
  Branch& branch = share->second.branches.at(from);
  branch.unanswered = 0;
  if (echo.first > branch.echoed || echo.first + echo.runs.size() < branch.echoed) return;
  const auto fresh = std::span{echo.runs}.subspan(branch.echoed - echo.first);
  branch.hashes = echo.hashes;
  branch.has_ended = echo.is_last;
  if (fresh.empty()) return;
  branch.echoed += fresh.size();
  std::ranges::copy(fresh, std::back_inserter(branch.unproven));
  branch.unproven_since = now;
  branch.has_same_orders = false;
  if (echo.runs.size() == Echo::kMostRuns) branch.ask_at = now;
}

void Canvass::forget(Peer peer) {
  std::erase_if(to_decline_, [&](const auto& each) { return each.first == peer; });
  std::erase_if(shares_, [&](const auto& each) { return each.second.parent == peer; });
  for (auto& [id, share] : shares_) {
    if (share.branches.contains(peer)) share.branches.at(peer) = {.unanswered = kMostUnanswered + 1};
  }
}

// Without those that some keep and others refuse, while a page of a dismissal is missing.
uint64_t Canvass::orders_hash() const {
  auto& [of_all, of_common] = orders_hash_;
  if (std::exchange(of_all, log_.hash(Section::orders)) == log_.hash(Section::orders)) return of_common;
  of_common = of_all;
  for (const auto& [id, order] : log_.by_id(Section::orders)) {
    if (log_.orders().chairs().lets_in_unchecked(*order)) of_common -= id;
  }
  return of_common;
}

Echo::Hashes Canvass::hashes(Section section) const {
  return {orders_hash(), archive_.hash(Section::visits), archive_.hash(section)};
}

bool Canvass::is_proven(Instant now, Section section, Peer peer, Branch& branch) {
  const Echo::Hashes own = hashes(section);
  branch.has_same_orders |= own.orders == branch.hashes.orders;
  const bool has_visits = own.visits == branch.hashes.visits ||
                          exchange_.seek_all_of(now, Section::visits, peer, branch.unproven_since);
  const bool has_section = own.section == branch.hashes.section ||
                           exchange_.seek_all_of(now, section, peer, branch.unproven_since);
  return branch.has_same_orders && has_visits && has_section;
}

void Canvass::review(Instant now, Share& share) {
  if (share.has_ended()) return;
  if (share.awaits_itself && (share.section != Section::visits || !hooks_.has_unwritten())) {
    share.awaits_itself = false;
    if (!hooks_.has_loss()) share.runs.push_back(mesh_.self().run);
  }
  for (auto next = share.branches.begin(); next != share.branches.end();) {
    auto& [peer, branch] = *next;
    const bool is_silent = branch.unanswered > kMostUnanswered || !mesh_.link(peer).up;
    if (!is_silent && !branch.unproven.empty() && is_proven(now, share.section, peer, branch))
      std::ranges::copy(std::exchange(branch.unproven, {}), std::back_inserter(share.runs));
    const bool is_over = is_silent || (branch.has_ended && branch.unproven.empty());
    next = is_over ? share.branches.erase(next) : std::next(next);
  }
  if (share.parent) {
    share.owes_echo |= share.has_ended() ||
                       (share.runs.size() > share.parent_has && now >= share.began_at + kEchoesUnaskedAfter);
    return;
  }
  Findings& findings = inquiries_[history_place(share.section)].findings;
  for (const RunTag run : std::exchange(share.runs, {})) {
    Instant& as_of = findings.held_as_of.try_emplace(run, share.began_at).first->second;
    as_of = std::max(as_of, share.began_at);
  }
  if (share.has_ended()) findings.ended = std::max(findings.ended, share.began_at);
  if (share.has_ended() && share.is_wide) findings.ended_wide = std::max(findings.ended_wide, share.began_at);
}

void Canvass::pump(Instant now) {
  // What it has found out rests on what it held.
  if (std::exchange(losses_, archive_.losses()) != archive_.losses()) {
    shares_.clear();
    inquiries_ = {};
  }
  while (!by_age_.empty()) {
    const auto oldest = shares_.find(by_age_.front());
    if (oldest != shares_.end() && now < oldest->second.began_at + kWaveLasts) break;
    shares_.erase(by_age_.front());
    by_age_.pop_front();
  }
  begin_own_waves(now);
  std::erase_if(busy_, [&](uint64_t id) {
    const auto found = shares_.find(id);
    if (found == shares_.end()) return true;
    review(now, found->second);
    return found->second.has_ended() && !found->second.owes_echo;
  });
  if ((!busy_.empty() || !to_decline_.empty()) && sending_.has(now)) send(now);
}

// All that is due for one member goes in one letter, so many waves cost little more than one. Echoes go
// first, and never wait long: a parent that hears none gives this node up. See journal/bug-starved-echoes.md.
void Canvass::send(Instant now) {
  std::map<Peer, std::vector<Message>> letters;
  size_t bytes = 0;
  const auto add = [&](Peer peer, Message message, size_t size) {
    bytes += size + (letters.contains(peer) ? 0 : kLetterBytes);
    letters[peer].push_back(std::move(message));
  };
  const auto after = [&](uint64_t id) {
    const auto next = busy_.upper_bound(id);
    return next == busy_.end() ? *busy_.begin() : *next;
  };
  const auto time_for = [&](size_t size) {
    return outbox_.pace().time_for(static_cast<double>(size) / kShareOfPace);
  };

  uint64_t id = served_;
  for (size_t left = busy_.size(); left > 0 && bytes < kMostBytesAtOnce; --left) {
    id = after(id);
    Share& share = shares_.at(id);
    if (!std::exchange(share.owes_echo, false) || !share.parent) continue;
    const auto rest = std::span{share.runs}.subspan(std::min<uint64_t>(share.parent_has, share.runs.size()));
    const auto page = rest.first(std::min(rest.size(), Echo::kMostRuns));
    const bool is_last = share.has_ended() && page.size() == rest.size();
    add(*share.parent, Echo{id, share.parent_has, {page.begin(), page.end()}, is_last, hashes(share.section)},
        kWaveBytes + sizeof(Echo::Hashes) + page.size_bytes());
    share.parent_has += page.size();
  }

  // A node with hundreds of links sheds some all the time, and its parent's too. So a few others get its run.
  const bool is_crowded = mesh_.linked().size() > kCrowdedAbove;
  const size_t told = letters.size() + kSpareParents;
  const RunTag own = mesh_.self().run;
  for (const size_t most = bytes + kMostBytesAtOnce; !to_decline_.empty() && bytes < most;) {
    const auto [peer, wave] = to_decline_.extract(to_decline_.begin()).value();
    const auto share = shares_.find(wave);
    if (is_crowded && letters.size() < told && share != shares_.end() && contains(share->second.runs, own)) {
      add(peer, Echo{wave, 0, {own}, true, hashes(share->second.section)}, kWaveBytes + sizeof(Echo::Hashes));
    } else {
      add(peer, Echo{.id = wave, .is_last = true}, kWaveBytes);
    }
  }

  std::set<Peer> to_compare;
  const size_t most = bytes + kMostBytesAtOnce;
  for (size_t left = busy_.size(); left > 0 && bytes < most; --left) {
    served_ = after(served_);
    Share& share = shares_.at(served_);
    const Duration round =
        std::max(kAskAgainAfter, time_for(share.branches.size() * (kLetterBytes + kWaveBytes)));
    for (auto& [peer, branch] : share.branches) {
      if (now < branch.ask_at || bytes >= most) continue;
      ++branch.unanswered;
      branch.ask_at = now + round;
      if (!hooks_.trusts(peer) || (!branch.unproven.empty() && !branch.has_same_orders))
        to_compare.insert(peer);
      add(peer, Wave{served_, share.section, share.is_wide, branch.echoed}, kWaveBytes);
    }
  }

  for (const Peer peer : to_compare) hooks_.compare_orders_with(now, peer);
  for (const auto& [peer, messages] : letters) {
    if (!hooks_.trusts(peer)) continue;
    for (const Message& message : messages) outbox_.send(peer, message, Outbox::Priority::order);
  }
  sending_.spend(now, time_for(bytes));
}

}  // namespace tidemesh::meeting
