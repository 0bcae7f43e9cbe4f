#include "rate/goal.h"

#include <algorithm>
#include <cmath>

#include "base/ramp.h"

namespace tidemesh {
namespace {

// Relays whose load at full rate would be below this never cut it. They miss about 0.2% of frames there.
constexpr double kAlwaysBearable = 0.78;
constexpr double kBold = 0.88;
// Parity and repair on top of that are no overload. At 1.02 times it, 99.95% of frames were on time.
constexpr double kOverrunFrom = 1.07;
constexpr double kOverrunBy = 1.11;

// The goal while rates are cut: where the worst receiver has no slack, and where it has plenty.
constexpr double kCareful = 0.67;
constexpr double kCarefulWithSlack = 0.72;
constexpr double kLittleSlackMs = 40;
constexpr double kAmpleSlackMs = 200;
// Thin relays queue for longer at the same load. At 4 Mbit/s, 0.65 missed 2% of frames and 0.57 missed 0.15%.
constexpr double kLessOnThinRelays = 0.12;
// Nor can they be run as hard for the sake of full rate: on 5 to 10 Mbit/s the next fault broke promise 3.
constexpr double kLessBoldOnThinRelays = 0.22;
// Parity is a large part of their load, and comes back with the rate. Without this, rates sawed every 2 s.
constexpr double kStaysCutOnThinRelays = 0.3;
constexpr Rate kThinRelay = Rate::from_kbps(4000);
constexpr Rate kOrdinaryRelay = Rate::from_kbps(11'000);
constexpr double kReturnRamp = 0.04;

constexpr double kUploadPerUsefulByte = 1.3;
// Above the bold goal, since a guess must never be what tips a meeting into a cut.
constexpr double kPlainlyShortAbove = 0.9;
// Below the careful goal, since routes are forming. At that goal, phones missed 7% of the second second.
constexpr double kAtTheStart = 0.56;

// A mean queue hides single ones many times as long.
constexpr double kQueuePerSlack = 1.0 / 8;
constexpr double kLeastQueueBudgetMs = 10;

}  // namespace

double utilisation_goal(const Strain& strain) {
  const double slack_ms = to_ms(strain.least_slack);
  const double budget_ms = std::max(slack_ms * kQueuePerSlack, kLeastQueueBudgetMs);
  const double thin = ramp(strain.typical_relay.kbps(), kOrdinaryRelay.kbps(), kThinRelay.kbps());
  const double bearable = kAlwaysBearable - kLessBoldOnThinRelays * thin;
  const double bold =
      bearable + (kBold - kAlwaysBearable) * ramp(to_ms(strain.queue), budget_ms, budget_ms / 2);
  const double careful =
      std::lerp(kCareful, kCarefulWithSlack, ramp(slack_ms, kLittleSlackMs, kAmpleSlackMs)) -
      kLessOnThinRelays * thin;

  // Both come from the cameras' announced rates, so a gateway that has only just taken over agrees with the
  // rest.
  const double overrun = strain.starting ? 0 : ramp(strain.present / bold, kOverrunFrom, kOverrunBy);
  const double cut_already = std::max(ramp(strain.of_full_load, 0.98, 0.92), overrun);

  const double stays_cut = bearable - kStaysCutOnThinRelays * thin;
  const double cut_needed = ramp(strain.lasting / strain.of_full_load, stays_cut - kReturnRamp, stays_cut);
  return std::lerp(bold, careful, std::min(cut_already, cut_needed));
}

std::optional<Rate> guess_price(Rate upload, size_t copies, Rate ceiling) {
  const Rate per_copy =
      upload * (1 / (kUploadPerUsefulByte * static_cast<double>(std::max<size_t>(copies, 1))));
  if (per_copy * kPlainlyShortAbove >= ceiling) return std::nullopt;
  return per_copy * kAtTheStart;
}

}  // namespace tidemesh
