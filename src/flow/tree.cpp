#include "flow/tree.h"

#include <cmath>

#include "base/check.h"
#include "base/ramp.h"
#include "flow/records.h"

namespace tidemesh::flow {
namespace {

// A copy on the link, with its headers and repairs, as a multiple of its streams.
constexpr double kOverhead = 1.03;
// The toll is this much at an easy load, and grows by e with each step.
constexpr double kTollMs = 10;
constexpr double kEasyLoad = 0.76;  // 0.70 and 0.82 were no better
constexpr double kLoadPerE = 0.06;
// Uplinks that are fuller than this are left to the spreader, whose draws follow them more closely.
constexpr double kJoinBelowLoad = 0.88;
constexpr double kLeaveAboveLoad = 0.97;
// What a turn and jitter add to a relay's hop.
constexpr double kHopExtraMs = 2;
// A child delays its siblings by the time that this takes on their parent's uplink.
constexpr double kBurstBytes = 1800;
// Each gateway dislikes each relay by up to this much, so that they do not all rush to the same one.
constexpr double kDislikeMs = 3;
// A move must save this much, and this share.
constexpr double kLeastGainMs = 3;
constexpr double kLeastGain = 0.2;
constexpr int kMostMoves = 3;
constexpr int kMostJoins = 8;
// In a review, reports of load take up this share of a change: see LoadMeter.
constexpr double kReportedInReview = 0.11;
// A relay is given no second child in this time, by which other gateways' choices begin to show.
constexpr Duration kSeatSettles = 90ms;
// A viewer's delay counts for up to this much more as its slack runs out.
constexpr double kMostUrgency = 2;
constexpr double kAmpleSlackMs = 50;

// A viewer leaves the flow after so many requests beyond the usual ones, and its relay for longer.
constexpr double kMostComplaints = 4;
constexpr double kUsualComplaintsInReview = 1.5;
constexpr Duration kOutFor = 1s;
constexpr Duration kFailureCounts = 20s;
constexpr int kWitnesses = 2;

double toll_ms(double load) { return kTollMs * std::exp((std::min(load, 2.0) - kEasyLoad) / kLoadPerE); }

}  // namespace

bool Tree::review(Instant now, const Lineup& lineup, const Offer& own) {
  own_ = own;
  rate_ = lineup.rate * kOverhead;
  bool changed = follow(lineup);
  children_reported_ += (static_cast<double>(children_) - children_reported_) * kReportedInReview;
  std::vector<Place*> order;
  for (Place& place : places_) {
    place.seats_reported += (static_cast<double>(place.seats) - place.seats_reported) * kReportedInReview;
    place.complaints = std::max(place.complaints - kUsualComplaintsInReview, 0.0);
    std::erase_if(place.failed_by, [&](const auto& each) { return now - each.second > kFailureCounts; });
    order.insert(order.begin() + static_cast<ptrdiff_t>(random_.below(order.size() + 1)), &place);
  }

  int moves = 0, joins = 0;
  for (Place* viewer : order) {
    if (viewer->seats > 0 || now < viewer->out_until) continue;
    if (viewer->placed ? moves == kMostMoves : joins == kMostJoins) continue;
    const Choice now_at = viewer->placed ? present(*viewer) : Choice{};
    if (now_at.cost_ms < kLeastGainMs) continue;
    const Choice best = cheapest(now, *viewer);
    const bool gains = best.cost_ms < now_at.cost_ms * (1 - kLeastGain) - kLeastGainMs;
    if (gains && best.load < kJoinBelowLoad) {
      ++(viewer->placed ? moves : joins);
      put(now, *viewer, best.relay);
    } else if (viewer->placed && now_at.load > kLeaveAboveLoad) {
      ++moves;
      take_out(*viewer);
      viewer->out_until = now + kOutFor;
    } else {
      continue;
    }
    changed = true;
  }
  return changed;
}

bool Tree::follow(const Lineup& lineup) {
  bool changed = false;
  const auto has_left = [&](const Place& place) {
    return !std::ranges::binary_search(lineup.viewers, place.peer, {}, &Lineup::Viewer::peer);
  };
  for (Place& place : places_) {
    if (!place.placed || !has_left(place)) continue;
    take_out(place);
    changed = true;
  }
  places_.erase_if(has_left);
  for (const Lineup::Viewer& viewer : lineup.viewers) {
    places_.obtain(viewer.peer, viewer.peer).urgency =
        std::lerp(1, kMostUrgency, ramp(to_ms(viewer.slack), kAmpleSlackMs, 0));
  }
  return changed;
}

double Tree::own_load(int more_children) const {
  return own_.load +
         (static_cast<double>(children_) + more_children - children_reported_) * (rate_ / own_.capacity);
}

Tree::Choice Tree::direct(const Place& viewer) const {
  const double load = own_load(viewer.placed && !viewer.relay ? 0 : 1);
  return {nullptr, toll_ms(load), load};
}

Tree::Choice Tree::through(const Place& viewer, Place& relay) const {
  const Relay* known = relays_.find(relay.peer);
  if (!known || known->weight == 0 || &relay == &viewer) return {};
  const std::optional<float> path_ms = known->path_ms(viewer.peer);
  const size_t seats = relay.seats + (viewer.relay != relay.peer);
  if (!path_ms || seats > kMostSeats) return {};

  const double step = rate_ / known->offer.capacity;
  const double idle_load = known->offer.load - relay.seats_reported * step;
  const double load = idle_load + static_cast<double>(seats) * step;
  const double detour_ms = 2 * known->hop_ms + kHopExtraMs + to_ms(known->offer.queue);
  const double crowding_ms = static_cast<double>(seats) * to_ms(known->offer.capacity.time_for(kBurstBytes));
  // The relay takes one of the gateway's own copies. Where those are dear, its children share that cost with
  // the others that it has room for.
  const Choice its_place = direct(relay);
  const double room =
      std::clamp((std::max(its_place.load, kEasyLoad) - idle_load) / step, 1.0, double{kMostSeats});
  const double share_ms =
      std::max(its_place.cost_ms - kTollMs, 0.0) * 2 / (room + static_cast<double>(seats));
  const double dislike_ms = kDislikeMs * to_unit(scramble(seed_ + index(relay.peer)));
  return {&relay, viewer.urgency * detour_ms + crowding_ms + toll_ms(load) + share_ms + dislike_ms, load};
}

Tree::Choice Tree::present(const Place& viewer) const {
  return viewer.relay ? through(viewer, *places_.find(*viewer.relay)) : direct(viewer);
}

Tree::Choice Tree::cheapest(Instant now, const Place& viewer) const {
  Choice best = direct(viewer);
  for (Place& relay : places_) {
    if (now - relay.seated_at < kSeatSettles || now < relay.out_until) continue;
    const Choice choice = through(viewer, relay);
    if (choice.cost_ms < best.cost_ms && !is_shunned(viewer, relay.peer)) best = choice;
  }
  return best;
}

// One viewer's word counts only for itself.
bool Tree::is_shunned(const Place& viewer, Peer relay) const {
  const auto has_left_it = [&](const Place& each) {
    return contains(each.failed_by, relay, &std::pair<Peer, Instant>::first);
  };
  int witnesses = 0;
  for (const Place& each : places_) witnesses += has_left_it(each);
  return has_left_it(viewer) || witnesses >= kWitnesses;
}

void Tree::put(Instant now, Place& viewer, Place* relay) {
  if (viewer.placed) take_out(viewer);
  viewer.placed = true;
  if (!relay) return void(++children_);
  if (!relay->placed || relay->relay) put(now, *relay, nullptr);
  viewer.relay = relay->peer;
  ++relay->seats;
  relay->seated_at = now;
}

// With all its children.
void Tree::take_out(Place& viewer) {
  TM_CHECK(viewer.placed);
  for (Place& child : places_) {
    if (child.relay == viewer.peer) take_out(child);
  }
  --(viewer.relay ? places_.find(*viewer.relay)->seats : children_);
  viewer.placed = false;
  viewer.relay.reset();
}

bool Tree::drop_failed() {
  bool changed = false;
  for (Place& place : places_) {
    if (!place.relay) continue;
    const Relay* relay = relays_.find(*place.relay);
    if (relay && relay->weight > 0 && relay->path_ms(place.peer)) continue;
    take_out(place);
    changed = true;
  }
  return changed;
}

bool Tree::handle_complaint(Instant now, Peer viewer) {
  Place* place = places_.find(viewer);
  if (!place || !place->placed || ++place->complaints < kMostComplaints) return false;
  if (place->relay) place->failed_by.emplace_back(*place->relay, now);
  place->complaints = 0;
  place->out_until = now + kOutFor;
  take_out(*place);
  return true;
}

bool Tree::forget(Peer peer) {
  Place* place = places_.find(peer);
  const bool was_placed = place && place->placed;
  if (was_placed) take_out(*place);
  places_.erase_if([&](const Place& each) { return each.peer == peer; });
  for (Place& each : places_)
    std::erase_if(each.failed_by, [&](const auto& left) { return left.first == peer; });
  return was_placed;
}

}  // namespace tidemesh::flow
