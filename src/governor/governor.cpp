#include "governor/governor.h"

#include <cmath>
#include <utility>

#include "base/check.h"
#include "base/ramp.h"
#include "base/smoothing.h"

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
}};

// A node with fewer streams cannot make enough work to matter, and has the budgets of one with these.
constexpr size_t kFewestStreams = 24;
// Every member checks each announcement, so the work of a wave of them grows as the square of the meeting.
constexpr double kSmallMeeting = 24;
constexpr double kLargeMeeting = 64;
// Spares alone keep a bottleneck full that the call fills to 90%: 87% of frames played with no surcharge.
// With 12 for good, far pairs went bare. So most of it lasts only as long as a burst's queue.
constexpr double kSurcharge = 3;
constexpr double kSurchargeInSurge = 12;
constexpr double kPressureThatVoidsWeights = 0.2;
constexpr double kPressureOfScarcity = 1.0 / 3;
constexpr double kLatenessThatExplainsMisses = 0.9;
// Of a straggler's leave to hand over, what is left where its neighbours are strained too.
constexpr double kHandoversAmongStrained = 0.3;
// No budget stays spent for longer than this.
constexpr Duration kLongestDebt = 10s;
// Outcomes are remembered for as long, together with this many grants that are taken to have helped.
constexpr double kGrantsOnCredit = 2;

}  // namespace

void Governor::observe(Instant now, std::vector<Duration> queues, Duration datagram_takes) {
  health_.links().observe(now, std::move(queues), datagram_takes);
  peers_.observe(now, health_);
  const Duration elapsed = now - std::max(std::exchange(observed_at_, now), now - kLongestDebt);
  const double kept = 1 - weight_of(elapsed, kLongestDebt);
  for (Account& each : accounts_) each = {each.full_at, each.granted * kept, each.in_vain * kept};
}

// Remedies for a real failure, and steps that another's grant has paid for, keep all of their budget. Those
// that only make things better keep next to none.
Governor::Budget Governor::budget_for(Cause cause) const {
  const auto streams = static_cast<double>(std::max(streams_, kFewestStreams));
  switch (cause) {
    case Cause::failover:  // every stream may try three ways at once
      return {streams, 3 * streams, 1};
    case Cause::reroute:
      return {streams, 2 * streams, 1};
    case Cause::dial:  // a newcomer opens about 40
      return {200, 400, 1};
    case Cause::escape:
      return {streams / 4, streams / 2, 0.05};
    case Cause::move:  // a stream on the move comes twice, and more of them at once fill a downlink
      return {streams / 12, streams / 4, 0.05};
    case Cause::handover:  // each moves up to a region's viewers
      return {2, 4, 0.05};
    case Cause::spare_dial:  // a relay links to its whole region as a call begins
      return {40, 64, 0.2};
    case Cause::announcement:
      return {1, 4, 1 - ramp(static_cast<double>(members_), kSmallMeeting, kLargeMeeting)};
    case Cause::inquiry:
      return {1, 9, 0.05};
    case Cause::probe:  // they bring rates back after a cut, so some must go on
      break;
  }
  return {50, 50, 0.2};
}

Governor::Account& Governor::account_for(Cause cause, Track track) {
  const bool is_for_speech = track == Track::speech && budget_for(cause).share_when_late < 1;
  return accounts_[is_for_speech ? kCauses : static_cast<size_t>(cause)];
}

// A token bucket for each cause, in which lateness and grants in vain make the next dearer. A full one always
// has one.
std::optional<Grant> Governor::ask(Instant now, Cause cause, Track track) {
  Account& account = account_for(cause, track);
  const bool is_for_speech = &account == &accounts_.back();
  const Budget budget = is_for_speech ? Budget{2, 6, 0.2} : budget_for(cause);
  // These two double a stream for a while. Let go as lateness faded, they filled the bottleneck again.
  const bool only_saves = cause == Cause::move || cause == Cause::handover;
  double lateness = is_for_speech ? 0 : only_saves ? scarcity() : shared_lateness();
  // To hand over is how one late machine sheds its work for others.
  if (cause == Cause::handover && health_.thrift() > 0)
    lateness *= 1 - peers_.own_level() * std::lerp(1.0, kHandoversAmongStrained, peers_.usual_thrift());
  auto& [full_at, lately_granted, in_vain] = account;
  const double helped = std::max(1 - in_vain / (lately_granted + kGrantsOnCredit), 0.0);
  const double share = std::lerp(budget.share_when_late, 1.0, std::min(1 - lateness, helped * helped));
  TM_CHECK(share >= 0 && share <= 1);
  const double owed = full_at > now ? to_seconds(full_at - now) * budget.per_second : 0;
  const bool granted = share > 0 && (owed == 0 || owed + 1 / share <= budget.burst);
  const Tally& tally = kTallies[static_cast<size_t>(cause)];
  ++(counters_.*(granted ? tally.granted : tally.refused));
  if (!granted) return std::nullopt;
  ++lately_granted;
  full_at = now + from_seconds(std::min((owed + 1 / share) / budget.per_second, to_seconds(kLongestDebt)));
  return Grant{cause};
}

double Governor::scarcity() const {
  return std::max(shared_lateness(), ramp(pressure(), 0, kPressureOfScarcity));
}

// The misses that it causes raise loss weights, which would buy all the spares back.
double Governor::surcharge_on_spares(double loss_weight) const {
  return std::pow(kSurcharge * std::pow(kSurchargeInSurge, health_.links().surge()), pressure()) *
         std::pow(std::max(loss_weight, 1.0), ramp(pressure(), 0, kPressureThatVoidsWeights));
}

// A node whose own line has turned slow has no time left to ask, and needs the spares that its misses buy.
bool Governor::queue_explains_misses() const { return shared_lateness() >= kLatenessThatExplainsMisses; }

}  // namespace tidemesh
