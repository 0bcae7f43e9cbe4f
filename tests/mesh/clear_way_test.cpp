#include "mesh/clear_way.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

// The true offset is 0. A queue moves the middle of a round trip by half of itself.
class AClearWay : public testing::Test {
 protected:
  void pass(double ms, double queue_in, double queue_out, bool is_clear) {
    for (const double end = now + ms; now < end;) {
      now += 100;
      way.add_middle(now, (queue_in - queue_out) / 2, is_clear);
      ASSERT_LE(way.low(now), 0) << "at " << now;
    }
  }

  ClearWay way;
  double now = 0;
};

TEST_F(AClearWay, SaysNothingUntilItHasBeenClearForASecond) {
  pass(5000, 0, 100, false);
  pass(900, 0, 100, true);
  EXPECT_EQ(way.low(now), -OffsetRange::kUnbounded);
  pass(200, 0, 100, true);
  EXPECT_GT(way.low(now), -57);
}

TEST_F(AClearWay, IsNotMisledByAQueueOnTheWayInThatIsToldOfLate) {
  for (int ms = 5000; ms < 6500; ms += 100) {
    pass(ms, 0, 10, true);
    pass(1400, 300, 10, true);
    pass(20'000, 300, 10, false);
  }
}

TEST_F(AClearWay, BeginsAfreshAfterASilence) {
  pass(5000, 0, 10, true);
  for (int silence = 0; silence < 3; ++silence) {
    now += 2000;
    pass(100, 300, 10, true);
  }
}

}  // namespace
}  // namespace tidemesh
