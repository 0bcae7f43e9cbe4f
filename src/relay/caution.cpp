#include "relay/caution.h"

namespace tidemesh {
namespace {

// Wall clocks that go only a little beyond what causality allows are taken to say all that it does.
constexpr Duration kWallTolerance = 10ms;
// A route that takes up to this part of the deadline can afford the full proof. A fifth would take in
// nasty/three-people, whose thin uplinks leave no time for it.
constexpr int kShortRouteDivisor = 10;
// The bound on the way back grows between readings, and by this much more when one is late.
constexpr Duration kMostAgeing = 1ms;

// The most that the wall clocks say that a frame is older by. Nothing unless both are witnesses.
std::optional<Duration> older_by_wall_clocks(const ClockInterval& clock, const WallLeads& leads,
                                             const Mesh& mesh) {
  std::optional<Duration> most;
  for (const std::optional<Duration>& own : mesh.wall_leads()) {
    for (const std::optional<Duration>& theirs : leads) {
      if (!own || !theirs) continue;
      const Duration older = clock.offset - (*theirs - *own);
      // The offset is about midway between its bounds.
      if (older <= clock.way_back + kWallTolerance &&
          -older <= clock.way_back + 2 * clock.uncertainty + kWallTolerance)
        most = std::max(most.value_or(older), older);
    }
  }
  return most;
}

}  // namespace

Caution caution_for(ClockInterval clock, const WallLeads& wall_leads, const DeliveryContext& context) {
  const std::optional<Duration> older = older_by_wall_clocks(clock, wall_leads, context.mesh);
  const bool proves =
      context.proves_deadline || clock.way_back < context.deadline / kShortRouteDivisor + kMostAgeing;
  // Half of a queue goes into the offset. A relay's cancels, and the source has told of its own.
  const Duration own_queue = context.mesh.hidden_queue().untested(DelaySample::Direction::in);
  // Witnesses lift no doubt: a time daemon that asks through a queue or over a lopsided path sets a clock
  // to just the reading that would.
  const Duration wanted =
      proves ? clock.way_back : std::max(clock.margin() + own_queue / 2, older.value_or(0ms));
  clock.unevenness = std::max(std::min(wanted, clock.way_back) - clock.uncertainty - clock.unseen_fall, 0us);
  return {clock, wanted >= clock.way_back ? DeadlineBasis::proof
                 : older                  ? DeadlineBasis::wall_clocks
                                          : DeadlineBasis::timings};
}

}  // namespace tidemesh
