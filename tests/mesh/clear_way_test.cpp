#include "mesh/clear_way.h"

#include <gtest/gtest.h>

#include "mesh/last_mile.h"

namespace tidemesh {
namespace {

struct AClearWay : testing::Test {
  void pass(double ms, double queue_in, double queue_out, bool is_clear) {
    for (const double end = now + ms; now < end;) {
      now += 100;
      offset -= 100 * fall;
      way.add(now, offset + path + queue_in, 2 * path + queue_in + queue_out, is_clear);
      ASSERT_LE(low(), offset) << "at " << now;
    }
  }
  double low() const { return way.low(now, std::max(fall, OffsetRange::kMostDrift)); }

  ClearWay way;
  double now = 0;
  double offset = 0;
  double path = 20;  // each way, when it is empty
  double fall = 0;
};

TEST_F(AClearWay, SaysNothingAtFirstAndThenCostsHalfOfTheQueueBack) {
  pass(5000, 0, 100, false);
  pass(1400, 0, 100, true);
  EXPECT_EQ(low(), -OffsetRange::kUnbounded);
  pass(200, 0, 100, true);
  EXPECT_GT(low(), -60);
}

TEST_F(AClearWay, CostsNoneOfAQueueThatCameAfterTheLink) {
  pass(500, 0, 0, false);
  pass(30'000, 0, 300, true);
  EXPECT_GT(low(), -25);
}

TEST_F(AClearWay, IsNotMisledByAPathThatGrowsLongerBehindThatQueue) {
  for (const double step : {3, 6, 12, 50}) {
    for (const bool is_clear : {true, false}) {
      pass(2000, 0, 0, true);
      pass(12'000, 0, 300, true);
      path += step;
      pass(300, 0, 300, is_clear);
      pass(12'000, 0, 300, true);
    }
  }
}

TEST_F(AClearWay, IsNotMisledByAQueueOnTheWayInThatIsToldOfLate) {
  for (const double drift : {0.0, 0.002, 0.01}) {
    fall = drift;
    for (int ms = 5000; ms < 6500; ms += 100) {
      pass(ms, 0, 0, true);
      pass(1400, 300, 0, true);
      pass(20'000, 300, 0, false);
    }
  }
}

TEST_F(AClearWay, BeginsAfreshAfterASilence) {
  pass(5000, 0, 10, true);
  for (int silence = 0; silence < 3; ++silence) {
    now += 2000;
    pass(100, 300, 10, true);
  }
}

TEST(AClearDownlink, OutlastsAStallButAfterAQueueNeedsAnotherProbe) {
  constexpr auto kDown = DelaySample::Direction::in;
  HiddenQueue queue;
  Instant now{1h};
  const auto is_clear_after = [&](Duration time, int still_idle) {
    HiddenQueue::Survey survey{.present_rtt = 100ms, .lowest_rtt = 100ms, .opened = Instant{}};
    survey.polls[static_cast<size_t>(kDown)].still_idle = still_idle;
    for (const Instant end = now + time; now < end;) queue.update(now += 200ms, survey);
    return queue.is_clear(now, kDown);
  };
  queue.set_watched(kDown, true);
  queue.set_probe(kDown, {.passed_at = now});
  EXPECT_FALSE(is_clear_after(2s, 3));
  queue.set_probe(kDown, {.passed_at = now, .conclusive = true});
  EXPECT_TRUE(is_clear_after(20s, 3));
  EXPECT_FALSE(is_clear_after(600ms, -3));
  EXPECT_TRUE(is_clear_after(1s, 3));
  EXPECT_FALSE(is_clear_after(2s, -3));
  EXPECT_FALSE(is_clear_after(20s, 3));
  queue.set_probe(kDown, {.passed_at = now, .conclusive = true});
  EXPECT_TRUE(is_clear_after(1s, 3));
}

TEST(AClearDownlink, IsNotOneThatLosesAsAFullBufferDoes) {
  constexpr auto kDown = DelaySample::Direction::in;
  const Instant opened{1h}, now = opened + 5s;
  LastMile last_mile;
  last_mile.add_loss(kDown, {.expected = 400});
  last_mile.add_queue(now, opened, true, {.direction = kDown, .at = now});
  HiddenQueue::Survey survey{.present_rtt = 100ms, .lowest_rtt = 100ms, .opened = opened};
  survey.polls[static_cast<size_t>(kDown)].still_idle = 3;
  last_mile.hidden_queue().set_watched(kDown, true);
  last_mile.hidden_queue().set_probe(kDown, {.passed_at = now, .conclusive = true});
  last_mile.hidden_queue().update(now, survey);
  EXPECT_TRUE(last_mile.is_clear(now, opened, kDown));
  EXPECT_FALSE(last_mile.is_clear(now, now, kDown));
  last_mile.add_loss(kDown, {.expected = 400, .lost = 160});
  EXPECT_FALSE(last_mile.is_clear(now, opened, kDown));
}

}  // namespace
}  // namespace tidemesh
