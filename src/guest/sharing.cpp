#include <numeric>
#include <ranges>

#include "guest/guests.h"

// What gives way when a host's room is short: first the large pictures that few of its guests watch, then
// newcomers' tiles, then everybody's. journal/failing-hosts.md has the runs that chose these.
namespace tidemesh::guest {
namespace {

// It has been linked by then, or has moved on.
constexpr Duration kNewFor = 4s;
// Speech, and a few thumbnails.
constexpr Rate kLeastForANewcomer = Rate::from_kbps(500);
// Each change of size costs all of that camera's viewers a key frame.
constexpr Duration kShrunkFor = 2s;
// Of the seats' room. With no such gap the pictures came back together, and the queue with them.
constexpr double kShrinksAbove = 0.93;
constexpr double kGrowsBelow = 0.8;
// Of the viewers of the picture that most watch large, which is taken to be the speaker's.
constexpr double kRareBelow = 0.7;
// Shares of the frames that are dropped in a tick, and what each costs or wins back of the room. With twice
// this gain and three fifths of this ease, one change of speaker held tiles back for the next ten seconds.
constexpr double kBearableDrops = 0.01;
constexpr double kMostDropsHeeded = 0.2;
constexpr double kSqueezeGain = 0.15;
constexpr double kSqueezeEase = 0.5;
constexpr double kMostSqueeze = 0.4;

}  // namespace

bool Guests::is_new(Instant now, const Guest& guest) { return now < guest.arrived_at + kNewFor; }

// What seats cost is known only over seconds, and frames that are dropped cost every guest its pictures.
void Guests::follow_drops() {
  const double excess = std::min(dispatch_.take_dropped_share(), kMostDropsHeeded) - kBearableDrops;
  squeeze_ = std::clamp(squeeze_ + excess * (excess > 0 ? kSqueezeGain : kSqueezeEase), 0.0, kMostSqueeze);
}

Rate Guests::saved_by_shrinking(StreamId video) const { return rate_of(video) - rate_of(other_size(video)); }

Rate Guests::present_need(const Guest& guest) const {
  Rate need = guest.seat->need();
  for (const auto& [video, until] : shrunk_) {
    if (guest.seat->may_shrink(video)) need = need - saved_by_shrinking(video);
  }
  return guest.downlink.within_limit(need) * present_cost_factor(guest);
}

// A pod is sent a picture once, however many watch it. So a thumbnail that is taken from one of them saves
// next to nothing, and a large picture that nobody here is sent saves its way to this node as well.
void Guests::shrink_rare_pictures(Instant now) {
  const Rate most = most_for_seats();
  Rate need;
  for (const auto& [id, guest] : guests_) {
    if (is_served(guest)) need = need + present_need(guest);
  }
  if (need <= most * kShrinksAbove && shrunk_.empty()) return;

  struct Viewers {
    double count = 0;
    Rate saving;
  };
  std::map<StreamId, Viewers> videos;
  double most_viewers = 0;
  for (const auto& [id, guest] : guests_) {
    if (!is_served(guest)) continue;
    for (const StreamId wish : guest.seat->wishes()) {
      if (!guest.seat->may_shrink(wish)) continue;
      Viewers& viewers = videos[wish];
      most_viewers = std::max(most_viewers, ++viewers.count);
      viewers.saving = viewers.saving + saved_by_shrinking(wish) * present_cost_factor(guest);
    }
  }
  std::erase_if(videos, [&](const auto& each) { return each.second.count > most_viewers * kRareBelow; });
  std::erase_if(shrunk_, [&](const auto& each) { return !videos.contains(each.first); });

  std::vector<std::pair<StreamId, Viewers>> rarest{videos.begin(), videos.end()};
  std::ranges::stable_sort(rarest, {}, [](const auto& each) { return each.second.count; });
  for (const auto& [video, viewers] : rarest) {
    if (need > most * kShrinksAbove && shrunk_.try_emplace(video, now + kShrunkFor).second)
      need = need - viewers.saving;
  }
  for (const auto& [video, viewers] : rarest | std::views::reverse) {
    const auto shrunk = shrunk_.find(video);
    if (shrunk == shrunk_.end() || now < shrunk->second || need + viewers.saving > most * kGrowsBelow)
      continue;
    shrunk_.erase(shrunk);
    need = need + viewers.saving;
  }
}

// A crowd that another host's death brings is given only what is left.
Guests::Shares Guests::share_out(Instant now) {
  shrink_rare_pictures(now);
  std::vector<Rate> needs, new_needs;
  for (const auto& [id, guest] : guests_) {
    if (is_served(guest)) (is_new(now, guest) ? new_needs : needs).push_back(present_need(guest));
  }
  const auto sum = [](const std::vector<Rate>& rates) { return std::reduce(rates.begin(), rates.end()); };
  const Rate most = most_for_seats();
  const Rate least_for_new = std::min(kLeastForANewcomer * static_cast<double>(new_needs.size()), most * 0.5);
  const Rate for_new = std::max(most - sum(needs), least_for_new);
  return {fair_share(needs, most - std::min(for_new, sum(new_needs))), fair_share(new_needs, for_new)};
}

}  // namespace tidemesh::guest
