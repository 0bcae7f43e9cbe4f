#include "route/mix_margin.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

// A ward of twenty streams, which has sixty frames to count in each review.
struct AWard : testing::Test {
  void miss(int in_each_review, Duration time, double cpu_pressure = 0) {
    for (const Instant until = now + time; now < until; now += 100ms) {
      for (int frame = 0; frame < 60; ++frame) margin.count_frame(frame < in_each_review);
      margin.review(now, cpu_pressure);
    }
  }

  Instant now{1h};
  MixMargin margin;
  const double least = margin.deviations();
};

TEST_F(AWard, WantsMoreMixesWhileItKeepsMissingAFew) {
  miss(1, 3s);
  EXPECT_GT(margin.deviations(), 2 * least);
}

TEST_F(AWard, WantsNoMoreForAnOutageOrItsStragglers) {
  miss(40, 2s);
  miss(2, 800ms);
  EXPECT_EQ(margin.deviations(), least);
}

TEST_F(AWard, GoesBackToTheLeastOnceAllIsWell) {
  miss(1, 3s);
  miss(0, 60s);
  EXPECT_EQ(margin.deviations(), least);
}

TEST_F(AWard, DoesNotAskALateProcessorForMany) {
  miss(2, 30s, 1);
  EXPECT_LT(margin.deviations(), 2 * least);
}

}  // namespace
}  // namespace tidemesh
