// One link's clock, fed with timings directly. That is cheap enough to see what goes wrong once in a hundred.

#include "mesh/link_clock.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tidemesh {
namespace {

// From the link's 15th second.
struct Shortening {
  double by_ms;  // each way
  Duration lasts;
  double jitter_ms;
  double queue_in_ms = 0;  // for as long as it lasts
};

// The most by which the low end of the claim ever lay above the true offset.
Duration worst_excess(const Shortening& change, uint64_t seed) {
  Random random{seed};
  const double drift = random.between(-400e-6, 400e-6);
  const auto offset_at = [&](Instant at) { return from_ms(drift * to_ms(at - Instant{})); };
  LinkClock clock;
  Duration worst = Duration::min();
  for (Instant now{1s}; now < Instant{22s}; now += 200ms) {
    const bool shorter = now > Instant{15s} && now <= Instant{15s} + change.lasts;
    const Duration queue = from_ms(shorter * change.queue_in_ms);
    const auto delay = [&] {
      return from_ms(30 - shorter * change.by_ms + random.between(0, change.jitter_ms));
    };
    clock.add(now, Way::in, now, delay() + queue + offset_at(now), queue);
    clock.add(now, Way::out, now - 100ms, delay() - offset_at(now - 100ms), queue);
    const ClockInterval claim = clock.offset(now);
    worst = std::max(worst, claim.offset - claim.uncertainty - offset_at(now));
  }
  return worst;
}

void expect_no_late_frame(const Shortening& change) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    EXPECT_LT(to_ms(worst_excess(change, seed)), 0) << change.by_ms << " ms, seed " << seed;
  }
}

TEST(LinkClock, IsNotMovedByAPathThatShortensByLessThanTheJitter) {
  for (const double by_ms : {2, 4, 6, 8}) expect_no_late_frame({by_ms, 7s, 20});
}

TEST(LinkClock, IsNotMovedByAShorterPathThatAQueueHidesOnTheWayIn) {
  for (const double by_ms : {1, 2, 3, 4}) expect_no_late_frame({by_ms, 1s, 5, 40});
}

// From the link's 15th second, the other clock gains 5 ms in each.
TEST(LinkClock, AllowsForAClockThatSuddenlyRunsAway) {
  const auto offset_at = [](Instant at) { return -std::max(at - Instant{15s}, Duration{}) / 200; };
  LinkClock clock;
  for (Instant now{1s}; now < Instant{25s}; now += 200ms) {
    clock.add(now, Way::in, now, 30ms + offset_at(now), 0ms);
    clock.add(now, Way::out, now - 100ms, 30ms - offset_at(now - 100ms), 0ms);
    const ClockInterval claim = clock.offset(now);
    ASSERT_LT(to_ms(claim.lowest() - offset_at(now)), 0) << to_seconds(now - Instant{});
  }
}

// As worst_excess(), when the other clock gains that share from then on.
// The other end may upload from the tenth second, with a queue that swings up to `upload_ms`.
double worst_excess_ms(double gain, Duration from, double jitter_ms, uint64_t seed, double upload_ms = 0) {
  Random random{seed};
  const auto offset_at = [&](Instant at) {
    return from_ms(-gain * to_ms(std::max(at - Instant{from}, Duration{})));
  };
  const auto delay = [&] { return from_ms(30 + random.between(0, jitter_ms)); };
  LinkClock clock;
  Duration worst = Duration::min();
  for (Instant now{1s}; now < Instant{30s}; now += 200ms) {
    const double swing = to_seconds(now.time_since_epoch() % 3s) / 3;
    const Duration queue = from_ms(now > Instant{10s} ? upload_ms * (0.6 + 0.4 * swing) : 0);
    clock.add(now, Way::in, now, delay() + queue + offset_at(now), queue);
    clock.add(now, Way::out, now - 100ms, delay() - offset_at(now - 100ms), queue);
    const ClockInterval claim = clock.offset(now);
    worst = std::max(worst, claim.offset - claim.margin() - offset_at(now));
  }
  return to_ms(worst);
}

TEST(LinkClock, DoesNotTakeHeavyJitterForProofThatARunawayKeepsTime) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    for (const double gain : {0.003, 0.005}) EXPECT_LT(worst_excess_ms(gain, 0s, 20, seed), 0) << seed;
  }
}

// The first few milliseconds of a runaway look like jitter.
TEST(LinkClock, NoticesASuddenRunawayOnceItExceedsTheJitter) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    for (const double jitter_ms : {2, 5, 20})
      EXPECT_LT(worst_excess_ms(0.005, 15s, jitter_ms, seed), jitter_ms) << seed;
  }
}

TEST(LinkClock, AllowsForAClockThatSuddenlyRunsAwayUnderJitter) {
  for (uint64_t seed = 1; seed <= 50; ++seed) ASSERT_LT(worst_excess_ms(0.005, 15s, 20, seed), 0) << seed;
}

TEST(LinkClock, AllowsForAClockThatSuddenlyRunsAwayBehindAnUpload) {
  for (uint64_t seed = 1; seed <= 50; ++seed) ASSERT_LT(worst_excess_ms(0.005, 15s, 2, seed, 100), 0) << seed;
}

TEST(LinkClock, AllowsForARunawayBehindAnUploadUnderHeavyJitter) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    for (const Duration from : {0s, 15s}) ASSERT_LT(worst_excess_ms(0.005, from, 20, seed, 100), 0) << seed;
  }
}

TEST(LinkClock, KeepsUpWithAClockThatSuddenlyGainsFivePerCent) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    for (const double gain : {0.02, 0.05}) ASSERT_LT(worst_excess_ms(gain, 15s, 2, seed), 0) << seed;
  }
}

TEST(LinkClock, DISABLED_EvenUnderHeavyJitterOrBehindAnUpload) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    ASSERT_LT(worst_excess_ms(0.05, 15s, 20, seed), 0) << seed;
    ASSERT_LT(worst_excess_ms(0.05, 15s, 2, seed, 100), 0) << seed;
  }
}

// The link opens behind a queue on the way in, which both last miles miss for a second.
TEST(LinkClock, TakesBackWhatAFalseCalmVouchedFor) {
  for (const Duration queue : {12ms, 60ms}) {
    LinkClock clock;
    for (Instant now{1s}; now < Instant{12s}; now += 200ms) {
      const bool is_missed = now >= Instant{3s} && now < Instant{4s};
      clock.add(now, Way::in, now, 30ms + queue, is_missed ? 0ms : queue);
      clock.add(now, Way::out, now - 30ms, 30ms, is_missed ? 0ms : queue);
      if (!is_missed) ASSERT_LE(clock.offset(now).lowest(), 0ms) << to_seconds(now - Instant{});
    }
  }
}

// The way in falls and the way out rises, as if the other clock had leapt ahead.
TEST(LinkClock, DoesNotTakeOneShorterPathBehindAQueueForAFastClock) {
  LinkClock clock;
  for (Instant now{1s}; now < Instant{25s}; now += 200ms) {
    const Duration path = now < Instant{15s} ? 50ms : 30ms;
    const Duration queue = now < Instant{15s} ? 0ms : 60ms;
    clock.add(now, Way::in, now, path, queue);
    clock.add(now, Way::out, now - 100ms, path + queue, queue);
    ASSERT_LE(clock.drift().fall_rate(), 0.01) << to_seconds(now - Instant{});
  }
}

}  // namespace
}  // namespace tidemesh
