#include "relay/protection.h"

#include <cmath>

#include "base/ramp.h"
#include "relay/delivery.h"
#include "relay/records.h"
#include "relay/spares.h"
#include "relay/tail_price.h"

namespace tidemesh {
namespace {

// What it is worth, in symbols, to spare one viewer:
constexpr double kMissHarm = 110;        // a missed frame
constexpr double kWaitHarm = 2;          // any wait for repair
constexpr double kKeyFrameFactor = 2;    // the whole picture hangs on it
constexpr double kTopLayerFactor = 0.5;  // nothing much does
// A small symbol, as of speech, is cheap in proportion.
constexpr double kHeaderBytes = 62;
constexpr double kTypicalSymbolBytes = 950;

// From when a frame is due until its subscriber can tell that a symbol is lost and not just slow.
constexpr Duration kNotice = 4ms;
// A symbol that is still awaited at the last moment is this much likelier to be lost or late than another.
constexpr double kLateLoss = 2;
// A frame of speech is one symbol, so only its absence shows a loss. This took the worst pair in call-200
// from 98.8% to 99.8%, for 0.1 points of useless bytes; twice as much gained nothing more.
constexpr Duration kSpeechDoubt = 10ms;

// No less than the subscriber allows, or there would be frames with neither parity nor a request.
constexpr Duration kRoundMargin = 4500us;
// A gateway's last moment to ask allows for its own queues and clock, but not for its viewers'. Without this,
// a trunk on the edge got no parity, and its viewers missed 2% of frames.
constexpr Duration kOnwardMargin = 12ms;
constexpr Duration kLongRound = 150ms;
constexpr int64_t kMostFurtherRounds = 3;
// An answer takes the path that has just lost something, and other datagrams have only partly used up the
// run.
constexpr double kRunLasts = 0.3;

constexpr size_t kLongestLikelyRun = 3;
constexpr uint16_t kFewDependents = 8;
// Bids for frames that are really being missed count five times over on idle uplinks. On busy ones that much
// made more frames late than it saved.
constexpr double kMissPricePower = 1.5;

// What is left of a harm on a full downlink.
constexpr double kLeastWeight = 0.01;
constexpr double kMostLoss = 0.35;

// The share of losses that mixes do not make up for in time.
constexpr double kGuardianFails = 0.06;

// A tail price weighs more on frames deeper in the tail, so that parity sets in by degrees.
constexpr Duration kTailRamp = 6ms;

Duration round_of(const Subscriber& subscriber) { return 2 * subscriber.hop + kRoundMargin; }

// How much more a harm counts where upload is idle. Those with many dependents have parity enough anyway.
double plenty_for(const Subscriber& subscriber, double weight) {
  return subscriber.terms.dependents <= kFewDependents ? std::max(weight, 1.0) : 1;
}

// Whether spares will follow the frame's symbols down the same path.
bool has_one_path(const Protection::Frame& frame, const Subscriber& subscriber) {
  if (subscriber.direct) return subscriber.paths == Paths::one;
  return frame.symbols > 1 && frame.together == frame.symbols;
}

double weight_of_downlink(const Subscriber& subscriber) {
  const double left = std::min(subscriber.terms.parity_room, 1.f);
  return std::max(left * left, kLeastWeight);
}

// How much less a harm counts where an uplink or the subscriber's downlink is full.
double scarcity_for(const Subscriber& subscriber, Track track, double weight) {
  // The promise is to each pair, so a lone trunk is not simply outbid by the gateways.
  if (subscriber.terms.trunk && weight < 1) {
    const double dependents = std::clamp<double>(subscriber.terms.dependents, 1, kFewDependents);
    weight = std::min(weight * kFewDependents / dependents, 1.0);
  }
  return std::min(track != Track::speech ? weight * weight_of_downlink(subscriber) : weight, 1.0);
}

}  // namespace

Protection::Protection(const Tuning& tuning, Duration deadline)
    : usable_(usable(deadline)), tail_age_(tail_age(deadline)), fixed_spares_(tuning.last_hop_spares) {}

size_t Protection::spares(const Frame& frame, const Subscriber& subscriber, double weight) const {
  if (fixed_spares_ && !subscriber.terms.trunk) return *fixed_spares_;
  const double harm = harm_per_spare(frame, subscriber, weight, repaired_at(frame, subscriber));
  const size_t spares = cheapest_spares(frame.symbols, std::min<double>(frame.loss, kMostLoss), harm);
  if (subscriber.persistence == 0) return spares;
  // Spares are poor value against runs, and leave more misses for the same price. So idle upload counts
  // twice.
  return raised_for_runs(spares, frame, subscriber, harm * plenty_for(subscriber, weight));
}

// `spares` is what lone losses would call for.
size_t Protection::raised_for_runs(size_t spares, const Frame& frame, const Subscriber& subscriber,
                                   double harm) const {
  const size_t worthwhile = spares_against_runs(frame.together, frame.loss, subscriber.persistence, harm);
  // By other paths, it is enough to replace all that one run can take.
  const bool one_path = has_one_path(frame, subscriber);
  const size_t most = one_path ? worthwhile : frame.together + (spares > 1);
  // By price alone, a viewer with no time to ask and no guardians missed over 2% of frames.
  const bool exposed = spares > 0 && subscriber.direct && frame.arrival > subscriber.terms.last_ask &&
                       !guarded(frame, subscriber);
  const size_t fewest = exposed ? std::min(frame.together, kLongestLikelyRun) + (one_path || spares > 1) : 0;
  return std::max({spares, fewest, std::min(worthwhile, most)});
}

// Whether the subscriber's guardians have time to make up for a loss.
bool Protection::guarded(const Frame& frame, const Subscriber& subscriber) const {
  const Duration within = subscriber.terms.guarded_within;
  return within > Duration{} && frame.mixed && frame.arrival + within <= usable_;
}

// What a shortfall is worth preventing, counted in this frame's own symbols.
double Protection::harm_per_spare(const Frame& frame, const Subscriber& subscriber, double weight,
                                  Duration repaired_at) const {
  const double unguarded = guarded(frame, subscriber) ? kGuardianFails : 1;
  const double plenty = plenty_for(subscriber, weight);
  const double bid =
      subscriber.terms.miss_price > 0 ? subscriber.terms.miss_price * std::pow(plenty, kMissPricePower) : 0;
  const double harm = harm_of_shortfall(frame, subscriber, repaired_at, plenty) * unguarded + bid;
  const double cost = (static_cast<double>(frame.symbol_bytes) + kHeaderBytes) / kTypicalSymbolBytes;
  return harm * scarcity_for(subscriber, frame.track, weight) / cost;
}

// The age at which the subscriber's dependents would have the frame, had it to ask once.
Duration Protection::repaired_at(const Frame& frame, const Subscriber& subscriber) const {
  const Subscribe& terms = subscriber.terms;
  const Duration due = frame.arrival + (frame.track == Track::speech ? kSpeechDoubt : Duration{});
  if (due > terms.last_ask) return usable_ + round_of(subscriber);
  const Duration noticed = std::min(std::max(terms.first_ask, due + kNotice), terms.last_ask);
  // A gateway's receivers have used up their requests by the time a very long round ends, so the frame needs
  // time to spare.
  const bool long_round = round_of(subscriber) > kLongRound;
  const Duration onward =
      terms.onward > Duration{} ? terms.onward * (long_round ? 2 : 1) + kOnwardMargin : 0ms;
  return noticed + 2 * subscriber.hop + onward;
}

size_t Protection::last_spares(const Frame& frame, const Subscriber& subscriber, double weight) const {
  const double harm = harm_per_spare(frame, subscriber, weight, usable_ + round_of(subscriber));
  return cheapest_spares(frame.symbols, std::min<double>(frame.loss * kLateLoss, kMostLoss), harm);
}

double Protection::harm_of_shortfall(const Frame& frame, const Subscriber& subscriber, Duration repaired_at,
                                     double plenty) const {
  // A round fails if the request or its answer is lost, and the last is asked twice.
  double unrepaired = 1;
  if (repaired_at <= usable_) {
    const int64_t rounds =
        1 + std::min<int64_t>((usable_ - repaired_at) / round_of(subscriber), kMostFurtherRounds);
    const double fails = 2.0 * subscriber.loss + (subscriber.direct ? kRunLasts * subscriber.persistence : 0);
    unrepaired = std::pow(std::min(fails, 1.0), static_cast<double>(rounds + 1));
  }
  const double importance = frame.key ? kKeyFrameFactor : frame.layer > 0 ? kTopLayerFactor : 1;
  const double each = kMissHarm * plenty * importance * unrepaired + kWaitHarm;
  const double in_tail = ramp(to_ms(repaired_at - tail_age_), -to_ms(kTailRamp), to_ms(kTailRamp));
  // Parity for the sake of delay alone is a luxury. On late hosts it took useless bytes from 8% to 22%.
  const double heed = std::min(plenty - 1, 1.0);
  return each * subscriber.terms.dependents + subscriber.terms.tail_price * heed * in_tail;
}

}  // namespace tidemesh
