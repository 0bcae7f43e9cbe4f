#include "mesh/neighbourhood.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr size_t kNeighbours = 24;
// An idle link costs 1 kbit/s, so a very weak member spends a twentieth of its upload on them.
constexpr Rate kUploadForANeighbour = Rate::from_kbps(20);
constexpr float kLoyaltyMs = 1.5f;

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

constexpr size_t kCompany = 3;
constexpr Duration kLongestLoneliness = 2s;  // then the meeting is just small

constexpr size_t kFarLinks = 2;
constexpr int kDrawsForFarLink = 32;

bool contains(const std::vector<Peer>& peers, Peer peer) { return std::ranges::count(peers, peer) > 0; }

}  // namespace

Neighbourhood::Neighbourhood(OwnAnnouncement& self, const Directory& directory, Links& links, Dialer& dialer,
                             Survey& survey, uint64_t seed, Instant now)
    : self_(self),
      directory_(directory),
      links_(links),
      dialer_(dialer),
      survey_(survey),
      anchors_(self, directory, links, dialer, survey),
      random_(seed),
      next_wake_(now) {}

void Neighbourhood::link_changed(Instant now, Peer peer) {
  if (contains(chosen_, peer)) list_neighbours();
  if (first_link_at_ == kNever) first_link_at_ = next_wake_ = now;
  if (!anchors_.contains(peer)) return;
  next_wake_ = now;
  if (links_.view(peer).up) survey_.forgive_silence();
}

void Neighbourhood::note_lost(Instant now, Peer peer) {
  // Others can wait for the link to lapse, and are spared an announcement if it was only a stall.
  if (!is_walled_source(self_.member())) return;
  anchors_.note_lost(now, peer);
  if (anchors_.contains(peer)) next_wake_ = now;
}

void Neighbourhood::forget(Instant now, Peer peer) {
  if (anchors_.contains(peer)) next_wake_ = now;
  anchors_.forget(peer);
  for (std::vector<Peer>* peers : {&chosen_, &neighbours_, &far_}) std::erase(*peers, peer);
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
  if (is_lonely(now)) lonely_at_ = now;
  ask_door(now);
  if (!settled_ && first_link_at_ != kNever)
    search(now, ranked, exploring || neighbours_.size() < chosen_.size());
  anchors_.review(now, all);
  if (settled_) choose_far(now);
  const bool searching = first_link_at_ != kNever && (!settled_ || now < lonely_at_ + kLongestSearch);
  next_wake_ = now + (searching ? kSearchEvery : kReviewEvery);
}

bool Neighbourhood::is_lonely(Instant now) const {
  return first_link_at_ != kNever && now < first_link_at_ + kLongestLoneliness &&
         directory_.members().size() < kCompany;
}

// When a crowd comes at once, the door knows of nobody yet to tell the first of. So they ask again.
void Neighbourhood::ask_door(Instant now) {
  const bool unanswered = !settled_ && introduced_at_ == kNever;
  if (now < ask_again_at_ || links_.up().empty() || !(unanswered || is_lonely(now))) return;
  const Peer door = links_.up().front();
  links_.send(door, AskIntroductions{.whole = asked_.empty() || is_lonely(now)});
  ask_again_at_ = now + links_.view(door).rtt + kAskGrace;
  if (!contains(asked_, door)) asked_ = {door};
}

void Neighbourhood::search(Instant now, const Candidates& ranked, bool busy) {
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
  const Rate strength = self_.member().strength;
  const size_t count = strength == Rate{} ? kNeighbours
                                          : std::clamp(static_cast<size_t>(strength / kUploadForANeighbour),
                                                       kSureNeighbours, kNeighbours);
  keep_cheapest(candidates, 2 * count);
  for (Candidate& candidate : candidates)
    candidate.cost_ms -= contains(chosen_, candidate.peer) ? kLoyaltyMs : 0;
  keep_cheapest(candidates, count);
  chosen_.clear();
  for (const auto& [peer, cost_ms, reach] : candidates) {
    if (!settled_ && chosen_.size() >= kSureNeighbours &&
        cost_ms > candidates.front().cost_ms + kNearlyAsGoodMs)
      break;
    chosen_.push_back(peer);
    survey_.pursue(now, peer);
  }
  list_neighbours();
  return candidates.size() < count ? std::numeric_limits<float>::infinity() : candidates.back().cost_ms;
}

void Neighbourhood::list_neighbours() {
  neighbours_.clear();
  std::ranges::copy_if(chosen_, std::back_inserter(neighbours_),
                       [&](Peer peer) { return links_.view(peer).up; });
  std::ranges::sort(neighbours_, {}, [&](Peer peer) { return std::pair{links_.view(peer).base_rtt, peer}; });
}

void Neighbourhood::choose_far(Instant now) {
  const std::span<const Peer> members = directory_.members();
  // Otherwise the first few members of a meeting would be everybody's choice.
  if (members.size() > 3 * members_at_far_draw_) {
    far_.clear();
    members_at_far_draw_ = members.size();
  }
  const bool has_open_anchor = anchors_.has_open();
  for (int draw = 0; draw < kDrawsForFarLink && far_.size() < kFarLinks && !members.empty(); ++draw) {
    const Peer peer = members[random_.below(members.size())];
    const Directory::Entry& entry = directory_.entry(peer);
    const bool suits =
        entry.announcement.member.reach == Reach::open || (!has_open_anchor && dialer_.could_link(peer));
    if (suits && !links_.is_outsider(peer) && !entry.rumour().suspected && !contains(chosen_, peer) &&
        !contains(far_, peer)) {
      far_.push_back(peer);
    }
  }
  std::erase_if(far_, [&](Peer peer) { return !survey_.pursue(now, peer); });
  if (self_.member().reach != Reach::open && has_open_anchor) return;  // its anchors gossip for it
  for (const Peer peer : far_) links_.want_partner(now, peer);
}

}  // namespace tidemesh
