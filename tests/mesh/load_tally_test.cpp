#include "mesh/load_tally.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "mesh/hidden_queue.h"

namespace tidemesh {
namespace {

// Under 20 ms of jitter on a line of 300 Mbit/s, which may keep 130 ms queued. Zero if 40 do not pass.
int repeats_to_pass(Random& random, double load_mbps, bool is_queued) {
  const double mean_ms = is_queued ? load_mbps / 300 * 160 : 0;
  const double reach_ms = is_queued ? 1 : 0.6;  // three such draws deviate by as much
  LoadTally tally;
  for (int repeats = 1; repeats <= 40; ++repeats) {
    double rise_ms = mean_ms;
    for (int draw = 0; draw < 3; ++draw) rise_ms += random.between(-reach_ms, reach_ms);
    tally.add(Peer{1}, from_ms(rise_ms), 1900us, from_ms(load_mbps / 150 * 30));
    if (tally.shows_no_queue() && tally.rules_out(130ms)) return repeats;
  }
  return 0;
}

TEST(ALoadTally, LetsNoLongQueuePassByLuck) {
  Random random{1};
  for (const double load_mbps : {2, 3, 5}) {
    int passed = 0;
    for (int line = 0; line < 5000; ++line) passed += repeats_to_pass(random, load_mbps, true) > 0;
    EXPECT_EQ(passed, 0) << load_mbps << " Mbit/s";
  }
}

TEST(ALoadTally, SoonPassesAnIdleLine) {
  Random random{1};
  int soon = 0;
  for (int line = 0; line < 1000; ++line) {
    const int repeats = repeats_to_pass(random, 5, false);
    soon += repeats > 0 && repeats <= 8;
  }
  EXPECT_GT(soon, 900);
}

TEST(AnUntestedLine, IsChargedForAQueueThatItsFirstRoundTripDidNotHold) {
  constexpr auto kDown = DelaySample::Direction::in;
  const HiddenQueue::Survey survey{
      .present_rtt = 216ms, .lowest_rtt = 88ms, .jitter = 2ms, .opened = Instant{}};
  HiddenQueue queue;
  const Instant now{1h};
  queue.update(now, survey);
  queue.set_probe(kDown, {.passed_at = now});
  queue.set_watched(kDown, true);
  queue.update(now + 1s, survey);
  EXPECT_GE(queue.untested(kDown), 210ms);
  queue.set_watched(kDown, false);
  EXPECT_GE(queue.untested(kDown), 210ms) << "before the charge that returns has reached any clock";
}

}  // namespace
}  // namespace tidemesh
