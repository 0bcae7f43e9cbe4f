#include "relay/tail_price.h"

#include <algorithm>

namespace tidemesh {
namespace {

// The tail begins at this share of the deadline, and each receiver keeps its frames there under 1%.
constexpr double kTailShare = 0.89;
// A receiver that already gets many bytes it cannot use settles for a later one. For all receivers, each
// 3 ms off the worst delay cost about a point of useless bytes.
constexpr double kThriftyTailShare = 0.93;
constexpr double kThriftyFromWaste = 0.09;
constexpr double kThriftyByWaste = 0.18;
constexpr double kWasteMemory = 4000;  // symbols
constexpr double kTailAllowance = 0.007;
constexpr double kMostTailPrice = 200;

}  // namespace

Duration tail_age(Duration deadline) { return from_ms(kTailShare * to_ms(deadline)); }

TailPrice::TailPrice(Duration deadline)
    : keen_age_(tail_age(deadline)),
      thrifty_age_(from_ms(kThriftyTailShare * to_ms(deadline))),
      tail_age_(keen_age_) {}

void TailPrice::add(Duration age) {
  price_ = std::clamp(price_ + (age > tail_age_ ? 1 : 0) - kTailAllowance, 0.0, kMostTailPrice);
}

void TailPrice::count_symbol(bool useful) {
  waste_ += ((useful ? 0 : 1) - waste_) / kWasteMemory;
  const double thrift =
      std::clamp((waste_ - kThriftyFromWaste) / (kThriftyByWaste - kThriftyFromWaste), 0.0, 1.0);
  tail_age_ = keen_age_ + from_ms(thrift * to_ms(thrifty_age_ - keen_age_));
}

}  // namespace tidemesh
