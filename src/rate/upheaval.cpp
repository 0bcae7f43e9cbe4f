#include "rate/upheaval.h"

#include <cmath>
#include <utility>

#include "rate/smoothing.h"

namespace tidemesh {
namespace {

// A smaller change fits in the margin that prices leave.
constexpr double kLeastStep = 0.08;
constexpr Duration kMemory = 3s;
constexpr Duration kNewsFor = 1500ms;

}  // namespace

void Upheaval::observe(Instant now, double supply) {
  const Duration elapsed = now - std::exchange(observed_at_, now);
  if (elapsed > kMemory) usual_ = supply;
  if (std::abs(supply - usual_) > kLeastStep) {
    stepped_at_ = now;
    usual_ = supply;
  }
  usual_ += (supply - usual_) * weight_of(std::min(elapsed, kMemory), kMemory);
}

bool Upheaval::is_news(Instant now) const { return now - stepped_at_ < kNewsFor; }

}  // namespace tidemesh
