#include "rate/goal.h"

#include <algorithm>
#include <cmath>

namespace tidemesh {
namespace {

// Relays whose load at full rate would be below this never cut it. They miss about 1% of frames there.
constexpr double kAlwaysBearable = 0.78;
constexpr double kBold = 0.88;
// The goal while rates are cut: where the worst receiver has no slack, and where it has plenty.
constexpr double kCareful = 0.65;
constexpr double kCarefulWithSlack = 0.72;
constexpr double kLittleSlackMs = 40;
constexpr double kAmpleSlackMs = 200;

constexpr double kUploadPerUsefulByte = 1.3;
// Above the bold goal, since a guess must never be what tips a meeting into a cut.
constexpr double kPlainlyShortAbove = 0.9;

// A mean queue hides single ones many times as long.
constexpr double kQueuePerSlack = 1.0 / 8;
constexpr double kLeastQueueBudgetMs = 9;

// 0 up to `from`, rising evenly to 1 at `to`.
double ramp(double value, double from, double to) {
  return std::clamp((value - from) / (to - from), 0.0, 1.0);
}

}  // namespace

double utilisation_goal(const Strain& strain) {
  const double slack_ms = to_ms(strain.least_slack);
  const double budget_ms = std::max(slack_ms * kQueuePerSlack, kLeastQueueBudgetMs);
  const double bold = std::lerp(kBold, kAlwaysBearable, ramp(to_ms(strain.queue), budget_ms / 2, budget_ms));
  const double careful =
      std::lerp(kCareful, kCarefulWithSlack, ramp(slack_ms, kLittleSlackMs, kAmpleSlackMs));

  // Both come from the cameras' announced rates, so a gateway that has only just taken over agrees with the
  // rest.
  const double cut_already =
      std::max(ramp(strain.of_full_load, 0.98, 0.92), ramp(strain.present / bold, 1, 1.04));
  const double cut_needed =
      ramp(strain.lasting / strain.of_full_load, kAlwaysBearable - 0.04, kAlwaysBearable);
  return std::lerp(bold, careful, std::min(cut_already, cut_needed));
}

std::optional<Rate> guess_price(Rate upload, size_t copies, Rate ceiling) {
  const Rate per_copy =
      upload * (1 / (kUploadPerUsefulByte * static_cast<double>(std::max<size_t>(copies, 1))));
  if (per_copy * kPlainlyShortAbove >= ceiling) return std::nullopt;
  return per_copy * kCareful;
}

}  // namespace tidemesh
