// The stamps that make a timing of every datagram, from the wire to a link's clock.

#include <gtest/gtest.h>

#include "base/random.h"
#include "mesh/link_meter.h"

namespace tidemesh {
namespace {

TEST(SendStamp, IsNeverReadAsLaterThanTheTruth) {
  const Instant timed_at{1000s};
  for (Duration after{}; after < 5s; after += 7013us) {
    const std::optional<Instant> read = SendStamp::unpack(SendStamp::pack(timed_at + after), timed_at);
    if (after < 500ms) {
      EXPECT_GT(read.value(), timed_at + after - 16us);
    }
    EXPECT_LE(read.value_or(timed_at), timed_at + after);
  }
}

TEST(Timing, ReportsAQuickerDatagramAsNoQuickerOrNewerThanItWas) {
  const Instant now{1000s};
  const auto through_the_wire = [&](Duration quicker_by) {
    const Timing sent{.sent_at = now, .echo = Timing::Echo{now - 50ms, 10ms, quicker_by, 21ms}};
    return Timing::unpack(sent.pack(), now, now).echo.value();
  };
  EXPECT_EQ(through_the_wire(1000us).quicker_by, 896us);
  EXPECT_EQ(through_the_wire(1000us).quicker_held, 24ms);
  EXPECT_EQ(through_the_wire(3s).quicker_by, 0us);  // a clock has jumped
}

TEST(Timing, TellsLastingCalmFromAnyQueue) {
  const Instant now{1000s};
  const auto through_the_wire = [&](const Timing& sent) { return Timing::unpack(sent.pack(), now, now); };
  const Timing calm = through_the_wire({.sent_at = now, .was_always_calm = true});
  EXPECT_TRUE(calm.was_always_calm);
  EXPECT_EQ(calm.queues, 0ms);
  for (const Duration queues : {0ms, 1ms, 800ms, 60'000ms})
    EXPECT_FALSE(through_the_wire({.sent_at = now, .queues = queues}).was_always_calm) << to_ms(queues);
}

// Two ends with one clock, 30 ms apart under 20 ms of jitter, each of which sends a timing every 100 ms.
// Returns the mean that one of them takes off a deadline, which must never be too little.
Duration mean_cost(int stamps_for_each_timing, uint64_t seed) {
  struct End {
    LinkMeter meter{Instant{1s}, Peer{}, 0s};
    LastMile last_mile;
    LinkView view;
  };
  std::array<End, 2> ends;
  Random random{seed};
  const auto arrival = [&](Instant sent_at) { return sent_at + from_ms(random.between(30, 50)); };
  Duration total{};
  int readings = 0;
  Instant now{1s};
  for (size_t turn = 0; now < Instant{21s}; ++turn, now += 50ms) {
    End& to = ends[1 - turn % 2];
    for (int i = stamps_for_each_timing; i > 0 && turn > 1; --i)
      to.meter.add_stamp(arrival(now - i * 5ms), SendStamp::pack(now - i * 5ms));
    const Instant arrived = arrival(now);
    to.meter.count_sent();
    const Timing timing = to.meter.unpack(ends[turn % 2].meter.report(now).pack(), arrived);
    to.last_mile.add_loss(DelaySample::Direction::in, {.expected = 100});
    to.meter.add(arrived, arrived, timing, to.last_mile, to.view);
    to.view.up = to.meter.read_clock(arrived, to.view);
    if (!to.view.up) continue;
    EXPECT_LT(to.view.clock.lowest(), 0us) << seed;
    if (now < Instant{11s}) continue;
    total -= to.view.clock.lowest();
    ++readings;
  }
  return total / readings;
}

TEST(SendStamp, HalvesWhatABusyLinkTakesOffUnderHeavyJitter) {
  Duration with{}, without{};
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    with += mean_cost(8, seed) / 10;
    without += mean_cost(0, seed) / 10;
  }
  EXPECT_LT(to_ms(with), 3);
  EXPECT_LT(to_ms(with), to_ms(without) / 2);
}

}  // namespace
}  // namespace tidemesh
