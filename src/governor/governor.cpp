#include "governor/governor.h"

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

std::optional<Grant> Governor::ask(Instant, Cause cause) {
  count(cause, 1, 0);
  return Grant{cause};
}

size_t Governor::ration_spares(size_t wanted) {
  count(Cause::spare, wanted, 0);
  return wanted;
}

void Governor::count(Cause cause, size_t granted, size_t refused) {
  const Tally& tally = kTallies[static_cast<size_t>(cause)];
  counters_.*tally.granted += granted;
  counters_.*tally.refused += refused;
}

}  // namespace tidemesh
