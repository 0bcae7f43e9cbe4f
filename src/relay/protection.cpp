#include "relay/protection.h"

#include <cmath>

#include "relay/delivery.h"

namespace tidemesh {
namespace {

// What it is worth, in symbols, to spare one viewer:
constexpr double kMissHarm = 200;  // a missed frame

constexpr double kWaitHarm = 1;  // any wait for repair

constexpr double kKeyFrameFactor = 4;  // the whole picture hangs on it
constexpr double kSpeechFactor = 2;
constexpr double kTopLayerFactor = 0.5;

// From when a frame is due until its subscriber can tell that a symbol is lost and not just slow.
constexpr Duration kNotice = 14ms;
constexpr Duration kRelayHop = 12ms;
constexpr Duration kRoundMargin = 5ms;
// Parity that fills an uplink or a downlink makes frames late, which calls for more parity. So it is
// rationed.
constexpr float kRationFrom = 0.7f;
constexpr float kRationTo = 0.95f;
constexpr Duration kStrainFrom = 12ms;
constexpr Duration kStrainTo = 26ms;
constexpr double kLeastRation = 0.03;
constexpr double kMostLoss = 0.35;

// The tail begins at this share of the deadline, and each receiver keeps its frames there under 1%.
constexpr double kTailShare = 0.9;
constexpr double kTailAllowance = 0.007;
constexpr double kMostTailPrice = 60;
// The price weighs more on frames deeper in the tail, so that parity sets in by degrees.
constexpr Duration kTailRamp = 6ms;

Duration tail_age(const Tuning& tuning, Duration deadline) {
  return from_ms(tuning.get("tail_share", kTailShare) * to_ms(deadline));
}

}  // namespace

size_t cheapest_spares(size_t symbols, double loss, double harm) {
  const auto k = static_cast<double>(symbols);
  if (harm * k * loss <= 1) return 0;
  // `exactly` is the chance that the last symbol needed arrives with the latest spare.
  double exactly = std::pow(1 - loss, k);
  double short_of = 1 - exactly;
  size_t best = 0;
  double least = harm * short_of;
  for (size_t spares = 1; spares <= symbols / 2 + 4 && static_cast<double>(spares) < least; ++spares) {
    const auto r = static_cast<double>(spares);
    exactly *= loss * (k + r - 1) / r;
    short_of -= exactly;
    if (r + harm * short_of < least) {
      least = r + harm * short_of;
      best = spares;
    }
  }
  return best;
}

TailPrice::TailPrice(const Tuning& tuning, Duration deadline) : tail_age_(tail_age(tuning, deadline)) {}

void TailPrice::add(Duration age) {
  price_ = std::clamp(price_ + (age > tail_age_ ? 1 : 0) - kTailAllowance, 0.0, kMostTailPrice);
}

Protection::Protection(const Tuning& tuning, Duration deadline)
    : deadline_(deadline),
      tail_age_(tail_age(tuning, deadline)),
      miss_harm_(tuning.get("miss_harm", kMissHarm)),

      wait_harm_(tuning.get("wait_harm", kWaitHarm)),
      notice_(from_ms(tuning.get("notice_ms", to_ms(kNotice)))),
      fixed_spares_(static_cast<int>(tuning.get("last_hop_spares", -1))) {}

size_t Protection::spares(const Frame& frame, const Subscriber& subscriber, float relay_loss,
                          float busy) const {
  if (fixed_spares_ >= 0 && !subscriber.terms.trunk) return static_cast<size_t>(fixed_spares_);
  const double loss = std::min<double>(subscriber.loss + (subscriber.direct ? 0 : relay_loss), kMostLoss);
  return cheapest_spares(frame.symbols, loss, harm_of_shortfall(frame, subscriber, busy));
}

double Protection::harm_of_shortfall(const Frame& frame, const Subscriber& subscriber, float busy) const {
  const Duration arrival = frame.age + subscriber.hop + (subscriber.direct ? Duration{} : kRelayHop);
  // What a subscriber says of itself counts only on a direct path. Through relays it mostly reflects their
  // queues, which parity would lengthen.
  const Duration noticed = subscriber.direct ? std::max(subscriber.terms.overdue,
                                                        arrival + (frame.symbols > 3 ? notice_ : Duration{}))
                                             : arrival + notice_;
  const Duration round = 2 * subscriber.hop + kRoundMargin;
  const Duration repaired_at = noticed + round + subscriber.terms.onward;
  const Duration usable = deadline_ - kAsymmetryMargin;

  // A round fails if the request or its answer is lost, and the last is asked twice.
  double unrepaired = 1;
  if (repaired_at <= usable) {
    const int64_t rounds = 1 + std::min<int64_t>((usable - repaired_at) / round, 3);
    for (int64_t tries = 0; tries <= rounds; ++tries) unrepaired *= std::min(2.0 * subscriber.loss, 1.0);
  }
  const double depth = to_ms(repaired_at - tail_age_) / to_ms(kTailRamp);
  const double tail_harm = subscriber.terms.tail_price * std::clamp(0.5 + depth / 2, 0.0, 1.0);
  const double importance = frame.track == Track::speech ? kSpeechFactor
                            : frame.key                  ? kKeyFrameFactor
                            : frame.layer > 0            ? kTopLayerFactor
                                                         : 1;
  const double upload_left = (kRationTo - busy) / (kRationTo - kRationFrom);
  const double download_left = to_ms(kStrainTo - subscriber.strain) / to_ms(kStrainTo - kStrainFrom);
  const double ration =
      std::max(std::pow(std::clamp(std::min(upload_left, download_left), 0.0, 1.0), 2), kLeastRation);
  const double each = miss_harm_ * importance * unrepaired + wait_harm_;
  return (each * subscriber.terms.dependents + tail_harm) * ration;
}

}  // namespace tidemesh
