#include "mesh/inflow.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tidemesh {
namespace {

constexpr size_t kPacketBytes = 1000;

// A line with a queue of 100 ms, which is sent bursts at random and may hand them over in clumps.
class InflowTest : public testing::TestWithParam<Duration> {
 protected:
  void run(Duration span, double line_kbps, double sent_kbps, int burst = 4) {
    const Duration takes = Rate::from_kbps(line_kbps).time_for(kPacketBytes);
    const double gap_ms = to_ms(Rate::from_kbps(sent_kbps).time_for(kPacketBytes)) * burst;
    for (const Instant end = now + span; now < end; now += from_ms(random_.between(0, 2 * gap_ms))) {
      for (int sent = 0; sent < burst && free_at_ < now + 100ms; ++sent) {
        free_at_ = std::max(free_at_, now) + takes;
        last_arrival = free_at_ + GetParam() - free_at_.time_since_epoch() % GetParam();
        inflow.add(last_arrival, kPacketBytes);
      }
    }
  }

  Inflow inflow;
  Instant now{1h};
  Instant last_arrival;

 private:
  Random random_{7};
  Instant free_at_;
};

TEST_P(InflowTest, ACrowdedLineShowsItsRateWithoutEverOverflowing) {
  run(5s, 9000, 6000);
  EXPECT_NEAR(inflow.shown().kbps(), 9000, 500);
}

TEST_P(InflowTest, AnAmpleLineShowsWellOverWhatItIsSent) {
  run(5s, 300'000, 6000);
  EXPECT_GT(inflow.shown().kbps(), 9000);
  EXPECT_LT(inflow.full_for(last_arrival), 50ms);
}

TEST_P(InflowTest, ALineWithNoQueueIsNotTakenForFullHoweverEvenItsLoad) {
  inflow.set_strain(300us);
  for (int look = 0; look < 500; ++look) {
    run(10ms, 40'000, 16'000);
    ASSERT_EQ(inflow.full_for(last_arrival), 0ms);
  }
  EXPECT_GT(inflow.capacity().kbps(), 30'000);
}

TEST_P(InflowTest, ALineThatOverflowsIsFullThoughItsDelaysShowNothing) {
  inflow.set_strain(300us);
  run(600ms, 9000, 20'000);
  EXPECT_GT(inflow.full_for(last_arrival), 300ms);
  EXPECT_NEAR(inflow.capacity().kbps(), 9000, 500);
}

TEST_P(InflowTest, ALineThatShrinksIsSoonKnownToBeFullAndByHowMuch) {
  run(5s, 50'000, 12'000);
  run(600ms, 9000, 20'000);
  EXPECT_GT(inflow.full_for(last_arrival), 300ms);
  EXPECT_NEAR(inflow.shown().kbps(), 9000, 500);
  EXPECT_EQ(inflow.full_for(last_arrival + 100ms), 0ms);

  run(1s, 50'000, 12'000);
  EXPECT_GT(inflow.shown().kbps(), 15'000);
}

TEST_P(InflowTest, AQuietLineIsNotTakenForAThinOneNorAThinOneForMore) {
  run(2s, 128, 500);
  EXPECT_NEAR(inflow.shown().kbps(), 128, 10);

  run(1s, 50'000, 5000);
  run(20s, 50'000, 100, 1);
  EXPECT_GE(inflow.shown().kbps(), 2000);
}

INSTANTIATE_TEST_SUITE_P(Clumps, InflowTest, testing::Values(Duration{1}, Duration{500us}, Duration{4ms}));

}  // namespace
}  // namespace tidemesh
