#include "overview/tree.h"

#include "base/algorithms.h"
#include "base/random.h"

namespace tidemesh::overview {
namespace {

// Beyond the round trip to the nearest member, which has this node's own last mile in it.
constexpr Duration kSameRegion = 9ms;
constexpr Duration kLoyalty = 3ms;
// One whose nearest member is further than this is alone in its region.
constexpr Duration kLongestNearTrip = 65ms;
// The members of a region share out among so many, so that none hears from them all.
constexpr size_t kCollectors = 8;
constexpr std::array kStrengthSteps{Rate::from_kbps(2000), Rate::from_kbps(12'000)};
constexpr Duration kDialPatience = 2s;
constexpr Duration kUnansweredFor = 30s;

}  // namespace

// It seldom changes. A chair's own line is spared the work where another will do.
uint64_t Tree::rank(const Member& member) const {
  const auto steps = static_cast<uint64_t>(
      std::ranges::count_if(kStrengthSteps, [&](Rate step) { return member.strength >= step; }));
  return uint64_t{member.reach == Reach::open && steps > 0} << 35 |
         uint64_t{!log_.is_chair(member.id)} << 34 | steps << 32 | static_cast<uint32_t>(member.run);
}

void Tree::review(Instant now) {
  // One that hears nobody may still be heard.
  if (mesh_.linked().empty()) return;
  struct Candidate {
    Peer peer;
    uint64_t rank;
    Duration rtt;
  };
  const uint64_t own = rank(mesh_.self());
  std::vector<Candidate> higher;
  Duration nearest = Duration::max();
  for (const Peer peer : mesh_.linked()) {
    const Duration rtt = mesh_.link(peer).base_rtt;
    if (!mesh_.is_on_site(peer)) nearest = std::min(nearest, rtt);
    if (const uint64_t its = rank(mesh_.member(peer)); its > own)
      higher.push_back({peer, its, rtt - (peer == parent_ && is_near_ ? kLoyalty : 0ms)});
  }
  if (higher.empty()) {
    parent_.reset();
    return dial_root(now);
  }
  dialled_.reset();
  const Duration reach = std::min(nearest, kLongestNearTrip - kSameRegion) + kSameRegion;
  is_near_ = std::ranges::min(higher, {}, &Candidate::rtt).rtt <= reach;
  if (is_near_) std::erase_if(higher, [&](const Candidate& each) { return each.rtt > reach; });
  std::ranges::sort(higher, std::greater{}, &Candidate::rank);

  // A move counts some people twice or not at all for a moment, so it takes a clear reason.
  const bool is_leaf = is_near_ && higher.size() > kCollectors;
  higher.resize(std::min(higher.size(), is_leaf ? 2 * kCollectors : 2));
  if (parent_ && contains(higher, *parent_, &Candidate::peer)) return;
  parent_ = higher[is_leaf ? 1 + scramble(own) % kCollectors : 0].peer;
}

// Only the few who have no link to anybody higher come here.
void Tree::dial_root(Instant now) {
  if (now < dial_again_at_ || !mesh_.settled()) return;
  dial_again_at_ = now + kDialPatience;
  if (dialled_) unanswered_[*dialled_] = now;
  std::erase_if(unanswered_, [&](const auto& each) { return now > each.second + kUnansweredFor; });
  dialled_.reset();
  uint64_t highest = rank(mesh_.self());
  for (const Peer peer : mesh_.members()) {
    if (mesh_.reach(peer) != Reach::open || unanswered_.contains(peer) || mesh_.is_out_of_touch(now, peer))
      continue;
    if (const uint64_t its = rank(mesh_.member(peer)); its > highest) highest = its, dialled_ = peer;
  }
  if (dialled_) mesh_.want_link(now, *dialled_, std::nullopt, Cause::spare_dial);
}

void Tree::forget(Peer peer) {
  if (parent_ == peer) parent_.reset();
  if (dialled_ == peer) dialled_.reset();
  unanswered_.erase(peer);
}

}  // namespace tidemesh::overview
