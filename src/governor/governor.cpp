#include "governor/governor.h"

#include <cmath>

#include "base/ramp.h"
#include "governor/knob.h"

namespace tidemesh {
namespace {

struct Tally {
  uint64_t Counters::*granted;
  uint64_t Counters::*refused;
};

// In the order of the causes.
constexpr std::array<Tally, kCauses> kTallies{{
    {&Counters::failovers_granted, &Counters::failovers_refused},
    {&Counters::escapes_granted, &Counters::escapes_refused},
    {&Counters::moves_granted, &Counters::moves_refused},
    {&Counters::handovers_granted, &Counters::handovers_refused},
    {&Counters::reroutes_granted, &Counters::reroutes_refused},
    {&Counters::dials_granted, &Counters::dials_refused},
    {&Counters::spare_dials_granted, &Counters::spare_dials_refused},
    {&Counters::announcements_granted, &Counters::announcements_refused},
    {&Counters::inquiries_granted, &Counters::inquiries_refused},
    {&Counters::probes_granted, &Counters::probes_refused},
    {&Counters::spares_granted, &Counters::spares_refused},
}};

}  // namespace

Governor::Budget Governor::budget_for(Cause cause) const {
  const double streams = std::max(static_cast<double>(streams_), KNOB(MINS, 24));
  switch (cause) {
    case Cause::failover:
      return {streams, 3 * streams, 1};
    case Cause::escape:
      return {streams / 4, streams / KNOB(EB, 2), KNOB(ESC, 0.15)};
    case Cause::move:
      return {streams / KNOB(MOVEALL, 12), streams * KNOB(BURST, 0.25), KNOB(LEAST, 0.05)};
    case Cause::handover:
      return {KNOB(HAND, 2), 4, KNOB(HLEAST, 0.05)};
    case Cause::reroute:
      return {streams, 2 * streams, 1};
    case Cause::dial:
      return {200, 400, 1};
    case Cause::spare_dial:
      return {KNOB(DIALS, 40), KNOB(DIALB, 64), KNOB(DLEAST, 0.2)};
    case Cause::announcement:
      return {1, 4, 1 - ramp(static_cast<double>(members_), 24, 64)};
    case Cause::inquiry:
      return {3, 8, 0.3};
    case Cause::probe:
    case Cause::spare:
      break;
  }
  return {1000, 1000, 1};
}

std::optional<Grant> Governor::ask(Instant now, Cause cause) {
  const Budget budget = budget_for(cause);
  const double share = std::lerp(1.0, budget.share_when_late, cause == Cause::handover ? lateness_.level() : lateness());
  Instant& full_at = full_at_[static_cast<size_t>(cause)];
  const double owed = full_at > now ? to_seconds(full_at - now) * budget.per_second : 0;
  const bool granted = share > 0 && (owed == 0 || owed + 1 / share <= budget.burst);
  count(cause, granted, !granted);
  if (!granted) return std::nullopt;
  full_at = now + from_seconds(std::min((owed + 1 / share) / budget.per_second, 10.0));
  return Grant{cause};
}

double Governor::share_of_worth() const { return 1 - KNOB(WORTH, 0) * lateness_.present(); }

double Governor::share_of_spares() const {
  const double late = KNOB(SFAST, 1) ? lateness_.present() : lateness();
  return std::lerp(1.0, KNOB(SPARE, 1), late);
}

size_t Governor::ration_spares(size_t wanted) {
  spare_credit_ += static_cast<double>(wanted) * share_of_spares();
  const auto granted = std::min(static_cast<size_t>(spare_credit_), wanted);
  spare_credit_ -= static_cast<double>(granted);
  count(Cause::spare, granted, wanted - granted);
  return granted;
}

void Governor::count(Cause cause, size_t granted, size_t refused) {
  const Tally& tally = kTallies[static_cast<size_t>(cause)];
  counters_.*tally.granted += granted;
  counters_.*tally.refused += refused;
}

}  // namespace tidemesh
