#include "mesh/link.h"

#include <algorithm>

namespace tidemesh {
namespace {

// Idle ends speak in turn, each a while after the other, which keeps both confirmations freshest.
constexpr Duration kTurnAfter = 350ms;
constexpr Duration kSoonestKeepAlive = 500ms;
constexpr Duration kLatestKeepAlive = 750ms;
constexpr Duration kKeepAliveWhileRelearning = 200ms;  // at 250, links stayed vague half as often again
// Just after a steady advert, which then does instead, and within the 2,097 ms for which an echo can be held.
constexpr Duration kKeepAliveWhileDozing = 2060ms;
// A dozing link's confirmation may be two of those old. It is given this much longer.
constexpr Duration kGraceWhileDozing = 3100ms;
// Beyond this mean change, finding the floor takes twice as many timings. At 250 ms, 20 ms of jitter left an
// idle link over 6 ms in doubt on a third of seeds.
constexpr Duration kHeavyJitter = 4ms;

// A link that has had no confirmation starts to ask for one, and later goes down. There is time between to
// ask six times, so at 10% loss each way only one in 20,000 that start to ask goes down by bad luck.
constexpr Duration kWorryAfter = 1100ms;
constexpr Duration kDownAfter = 1600ms;
constexpr Duration kAskEvery = 80ms;
constexpr Duration kAskEveryWhileDown = 250ms;

// A new link asks this often at once, to find the floor under the jitter.
constexpr uint32_t kFirstRoundTrips = 6;
constexpr uint32_t kFirstRoundTripsAtRest = 2;
constexpr Duration kFirstAskEvery = 20ms;

Instant trusted_from(const LinkView& view) {
  return std::clamp(view.dozed_until, view.confirmed_at, view.confirmed_at + kGraceWhileDozing) + view.rtt;
}

Duration relearning_interval(const LinkMeter& meter) {
  return kKeepAliveWhileRelearning / (meter.history().jitter() > kHeavyJitter ? 2 : 1);
}

}  // namespace

Instant Link::question_due(const LinkView& view) const {
  if (meter.round_trips() < (resting ? kFirstRoundTripsAtRest : kFirstRoundTrips) &&
      asked_at < keyed_at + kWorryAfter) {
    return asked_at + std::max(resting ? kAskEvery : kFirstAskEvery, view.rtt / 4);
  }
  if (!view.up) return asked_at + kAskEveryWhileDown;
  return std::max(worry_at(view), asked_at + kAskEvery);
}

Instant Link::missed_due(const LinkView& view) const {
  if (view.heard_at >= unanswered_since || missed_at > unanswered_since + kDownAfter) return kNever;
  return std::max(unanswered_since + view.rtt + kAskEvery, missed_at + kAskEveryWhileDown);
}

bool Link::is_short_of_timings(Instant now) const {
  return !resting && meter.clock().is_relearning(now) &&
         now > meter.timing_arrived_at() + kKeepAliveWhileRelearning;
}

Instant Link::keep_alive_due(const LinkView& view) const {
  if (view.dozes()) return timed_at + kKeepAliveWhileDozing;
  if (!resting && meter.clock().is_relearning(timed_at)) return timed_at + relearning_interval(meter);
  return std::clamp(meter.timing_arrived_at() + kTurnAfter, timed_at + kSoonestKeepAlive,
                    timed_at + kLatestKeepAlive);
}

Instant worry_at(const LinkView& view) { return trusted_from(view) + kWorryAfter; }

Instant up_until(const LinkView& view) { return trusted_from(view) + kDownAfter; }

}  // namespace tidemesh
