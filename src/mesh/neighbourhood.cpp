#include "mesh/neighbourhood.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr size_t kNeighbours = 24;
constexpr float kLoyaltyMs = 1.5f;
constexpr Duration kGiveUpAfter = 1500ms;

constexpr Duration kSearchEvery = 20ms;
constexpr Duration kReviewEvery = 400ms;
constexpr size_t kKnocksWhileSearching = 32;
constexpr size_t kKnocksAtReview = 12;
// Until the search is over, links are opened only to the best few and to those nearly as good.
constexpr size_t kSureNeighbours = 4;
constexpr float kNearlyAsGoodMs = 15;
constexpr size_t kMostAsked = 4;
constexpr Duration kAskGrace = 100ms;
constexpr Duration kQuietToSettle = 80ms;
constexpr Duration kLongestSearch = 450ms;
constexpr Duration kLongestWaitForIntroductions = 1s;

constexpr size_t kOpenIntroductions = 48;
constexpr size_t kOtherIntroductions = 6;

constexpr size_t kGossipAnchors = 2;
// A change of anchors costs every member a signature check, so a working one is replaced only by a far better
// one.
constexpr float kAnchorLoyaltyMs = 10;
constexpr size_t kAnchorsEnough = 2;
constexpr Duration kAnchorsStayFor = 4s;
constexpr size_t kFarLinks = 2;
constexpr int kDrawsForFarLink = 32;

float anchor_handicap_ms(Reach reach) {
  return reach == Reach::open ? 0 : reach == Reach::unknown ? 100 : 1000;
}

bool contains(const std::vector<Peer>& peers, Peer peer) { return std::ranges::count(peers, peer) > 0; }

void keep_cheapest(std::vector<Survey::Candidate>& candidates, size_t count) {
  const auto end = candidates.begin() + static_cast<ptrdiff_t>(std::min(count, candidates.size()));
  std::ranges::partial_sort(candidates, end, {}, [](const auto& each) {
    return std::pair{each.cost_ms, each.peer};
  });
  candidates.erase(end, candidates.end());
}

}  // namespace

Neighbourhood::Neighbourhood(OwnAnnouncement& self, const Directory& directory, Links& links, Dialer& dialer,
                             Survey& survey, uint64_t seed, Instant now)
    : self_(self),
      directory_(directory),
      links_(links),
      dialer_(dialer),
      survey_(survey),
      random_(seed),
      next_wake_(now) {}

void Neighbourhood::link_changed(Instant now, Peer peer) {
  if (contains(chosen_, peer)) list_neighbours();
  if (first_link_at_ == kNever) first_link_at_ = next_wake_ = now;
  if (contains(anchors_, peer)) next_wake_ = now;
}

void Neighbourhood::forget(Instant now, Peer peer) {
  if (contains(anchors_, peer)) next_wake_ = now;
  for (std::vector<Peer>* peers : {&chosen_, &neighbours_, &anchors_, &far_}) std::erase(*peers, peer);
  down_since_.erase(peer);
}

void Neighbourhood::settle() {
  settled_ = true;
  self_.arrive();
}

void Neighbourhood::handle_timeout(Instant now) {
  if (now < next_wake_) return;
  const Candidates all = survey_.candidates(now);
  Candidates ranked = all;
  const float cost_to_beat = choose_neighbours(now, ranked);
  const bool exploring =
      survey_.explore(now, cost_to_beat, settled_ ? kKnocksAtReview : kKnocksWhileSearching) > 0;
  if (!settled_ && first_link_at_ != kNever)
    search(now, ranked, exploring || neighbours_.size() < chosen_.size());
  choose_anchors(now, all);
  if (settled_) choose_far(now);
  std::erase_if(down_since_, [&](const auto& each) {
    return links_.view(each.first).up || !links_.is_wanted(now, each.first);
  });
  next_wake_ = now + (settled_ || first_link_at_ == kNever ? kReviewEvery : kSearchEvery);
}

void Neighbourhood::search(Instant now, const Candidates& ranked, bool busy) {
  if (introduced_at_ == kNever && now >= ask_again_at_ && !links_.up().empty()) {
    const Peer door = links_.up().front();
    links_.send(door, AskIntroductions{.whole = asked_.empty()});
    ask_again_at_ = now + links_.view(door).rtt + kAskGrace;
    asked_ = {door};
  }
  const auto nearest =
      std::ranges::find_if(ranked, [&](const auto& each) { return links_.view(each.peer).up; });
  if (nearest != ranked.end() && !contains(asked_, nearest->peer) && asked_.size() < kMostAsked) {
    links_.send(nearest->peer, AskIntroductions{});
    asked_.push_back(nearest->peer);
    busy = true;
  }
  if (busy || now < introduced_at_) busy_at_ = now;
  const bool done = now >= busy_at_ + kQuietToSettle && self_.member().reach != Reach::unknown;
  if (done || now >= std::min(introduced_at_, first_link_at_ + kLongestWaitForIntroductions) + kLongestSearch)
    settle();
}

float Neighbourhood::choose_neighbours(Instant now, Candidates& candidates) {
  keep_cheapest(candidates, 2 * kNeighbours);
  for (Survey::Candidate& candidate : candidates)
    candidate.cost_ms -= contains(chosen_, candidate.peer) ? kLoyaltyMs : 0;
  keep_cheapest(candidates, kNeighbours);
  chosen_.clear();
  for (const auto& [peer, cost_ms, reach] : candidates) {
    if (!settled_ && chosen_.size() >= kSureNeighbours &&
        cost_ms > candidates.front().cost_ms + kNearlyAsGoodMs)
      break;
    chosen_.push_back(peer);
    want(now, peer);
  }
  list_neighbours();
  return candidates.size() < kNeighbours ? std::numeric_limits<float>::infinity() : candidates.back().cost_ms;
}

void Neighbourhood::want(Instant now, Peer peer) {
  dialer_.want(now, peer);
  if (links_.view(peer).up || now < down_since_.try_emplace(peer, now).first->second + kGiveUpAfter) return;
  survey_.disregard(now, peer);
  down_since_.erase(peer);
  std::erase(far_, peer);
}

void Neighbourhood::list_neighbours() {
  neighbours_.clear();
  std::ranges::copy_if(chosen_, std::back_inserter(neighbours_),
                       [&](Peer peer) { return links_.view(peer).up; });
  std::ranges::sort(neighbours_, {}, [&](Peer peer) { return std::pair{links_.view(peer).base_rtt, peer}; });
}

void Neighbourhood::choose_anchors(Instant now, Candidates candidates) {
  for (Survey::Candidate& candidate : candidates) candidate.cost_ms += anchor_handicap_ms(candidate.reach);
  Candidates best = candidates;
  keep_cheapest(best, kMaxAnchors);
  for (const Survey::Candidate& candidate : best) want(now, candidate.peer);

  std::erase_if(candidates, [&](const auto& each) { return !links_.view(each.peer).up; });

  keep_cheapest(candidates, candidates.size());
  // A node that has lost every link is probably the one cut off, and its anchors are then still good.
  if (!candidates.empty() && anchors_need_changing(now, candidates)) {
    // Members often fail together, and one whose link is about to go down is no replacement.
    std::ranges::stable_partition(candidates,
                                  [&](const auto& each) { return now < worry_at(links_.view(each.peer)); });
    candidates.resize(std::min(candidates.size(), kMaxAnchors));
    anchors_.clear();
    std::vector<RunTag> runs;
    for (const Survey::Candidate& candidate : candidates) {
      anchors_.push_back(candidate.peer);
      runs.push_back(directory_.member(candidate.peer).run);
    }
    self_.set_anchors(std::move(runs));
    anchors_changed_at_ = now;
  }
  size_t partners = 0;
  for (const Peer anchor : anchors_) {
    dialer_.want(now, anchor);
    if (settled_ && links_.view(anchor).up && partners++ < kGossipAnchors) links_.want_partner(now, anchor);
  }
}

bool Neighbourhood::anchors_need_changing(Instant now, const Candidates& linked) const {
  if (self_.announced().stage != Announcement::Stage::present) return true;
  const auto is_anchor = [&](const Survey::Candidate& each) { return contains(anchors_, each.peer); };
  const auto working = static_cast<size_t>(std::ranges::count_if(linked, is_anchor));
  if (working < std::min(linked.size(), is_source(self_.member()) ? kMaxAnchors : kAnchorsEnough))
    return true;
  if (now < anchors_changed_at_ + kAnchorsStayFor) return false;
  const auto is_open = [](const Survey::Candidate& each) { return each.reach == Reach::open; };
  const auto open_anchors =
      std::ranges::count_if(linked, [&](const auto& each) { return is_anchor(each) && is_open(each); });
  return open_anchors < std::min<ptrdiff_t>(std::ranges::count_if(linked, is_open), kAnchorsEnough) ||
         std::ranges::find_if(linked, is_anchor)->cost_ms > linked.front().cost_ms + kAnchorLoyaltyMs;
}

void Neighbourhood::choose_far(Instant now) {
  const std::span<const Peer> members = directory_.members();
  // Otherwise the first few members of a meeting would be everybody's choice.
  if (members.size() > 3 * members_at_far_draw_) {
    far_.clear();
    members_at_far_draw_ = members.size();
  }
  const bool has_open_anchor = std::ranges::any_of(
      anchors_, [&](Peer anchor) { return directory_.member(anchor).reach == Reach::open; });
  for (int draw = 0; draw < kDrawsForFarLink && far_.size() < kFarLinks && !members.empty(); ++draw) {
    const Peer peer = members[random_.below(members.size())];
    const Directory::Entry& entry = directory_.entry(peer);
    const bool suits =
        entry.announcement.member.reach == Reach::open || (!has_open_anchor && dialer_.could_link(peer));
    if (suits && !entry.rumour().suspected && !contains(chosen_, peer) && !contains(far_, peer)) {
      far_.push_back(peer);
    }
  }
  for (const Peer peer : std::vector{far_}) {
    if (self_.member().reach == Reach::open || !has_open_anchor) links_.want_partner(now, peer);
    want(now, peer);
  }
}

std::vector<Peer> Neighbourhood::introductions() {
  std::vector<Peer> peers = neighbours_;
  const std::span<const Peer> members = directory_.members();
  const size_t start = random_.below(members.size() + 1);
  size_t open = 0;
  size_t others = 0;
  for (size_t i = 0; i < members.size() && open < kOpenIntroductions; ++i) {
    const Peer peer = members[(start + i) % members.size()];
    if (directory_.member(peer).reach == Reach::open ? ++open > 0 : ++others <= kOtherIntroductions)
      peers.push_back(peer);
  }
  return peers;
}

}  // namespace tidemesh
