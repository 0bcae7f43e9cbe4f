#include "flow/lineup.h"

#include <map>

namespace tidemesh::flow {
namespace {

// A viewer is sent the whole flow, so it must want this share of it. That lets in a source, which does not
// watch itself, from about ten cameras.
constexpr double kLeastWanted = 0.88;
constexpr size_t kFewestViewers = 8;
constexpr double kFewestFramesASecond = 55;  // two cameras
// Those who are further are better served by guardians. Taking them in saved no datagrams.
constexpr Duration kLongestRoundTrip = 36ms;
// What has a place counts for this much more.
constexpr double kLoyalty = 1.3;
constexpr double kViewersLoyalty = 1.04;

struct Taker {
  Rate wanted;
  Duration slack = Duration::max();
  bool suits = true;
};

double frames_a_second(const StreamRoute& route) {
  return 1000 / to_ms(std::max<Duration>(route.frame_interval, 10ms));
}

// A flow repairs by asking, and counts on room for all that it sends.
bool suits_a_flow(const Subscriber& subscriber) {
  const Subscribe& terms = subscriber.terms;
  return !terms.trunk && terms.layers == kAllLayers && subscriber.round_trip() < kLongestRoundTrip;
}

}  // namespace

Lineup choose_lineup(const FlatMap<StreamId, StreamRoute>& routes, const Lineup& before) {
  std::vector<std::pair<double, const StreamRoute*>> by_audience;
  for (const StreamRoute& route : routes) {
    const auto audience = static_cast<double>(std::ranges::count_if(route.subscribers, suits_a_flow));
    if (audience < kFewestViewers || route.own() || !route.feeding()) continue;
    by_audience.emplace_back(audience * (contains(before.streams, route.id) ? kLoyalty : 1), &route);
  }
  std::ranges::stable_sort(by_audience, std::greater{}, [](const auto& each) { return each.first; });

  Lineup best, so_far;
  double best_frames = 0, frames = 0;
  std::map<Peer, Taker> takers;
  for (const auto& [audience, route] : by_audience) {
    so_far.streams.push_back(route->id);
    so_far.rate = so_far.rate + route->rate;
    if (track_of(route->id) == Track::video && so_far.following == Rate{})
      so_far.following = route->following;
    if (is_picture(route->id)) frames += frames_a_second(*route);
    for (const Subscriber& subscriber : route->subscribers) {
      Taker& taker = takers[subscriber.peer];
      taker.wanted = taker.wanted + route->rate;
      taker.slack = std::min(taker.slack, subscriber.slack);
      taker.suits &= suits_a_flow(subscriber);
    }
    so_far.viewers.clear();
    for (const auto& [peer, taker] : takers) {
      const bool has_place = std::ranges::binary_search(before.viewers, peer, {}, &Lineup::Viewer::peer);
      if (taker.suits && taker.wanted * (has_place ? kViewersLoyalty : 1) >= so_far.rate * kLeastWanted)
        so_far.viewers.push_back({peer, taker.slack});
    }
    const double packed = frames * static_cast<double>(so_far.viewers.size());
    const bool fat = frames * (before.streams.empty() ? 1 : kLoyalty) >= kFewestFramesASecond;
    if (!fat || so_far.viewers.size() < kFewestViewers || packed < best_frames) continue;
    best_frames = packed;
    best = so_far;
  }
  std::ranges::sort(best.streams);
  return best;
}

}  // namespace tidemesh::flow
