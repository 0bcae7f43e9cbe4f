#include "daemon/batch.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

void oversleep(Batch& batch, Duration by, int times) {
  for (int time = 0; time < times; ++time) batch.on_wait(batch.length() + by);
}

TEST(Batch, DoublesWhileTheNodeQueuesForACoreButNotForOnePause) {
  Batch batch{2ms};
  oversleep(batch, 100us, 1000);
  oversleep(batch, 5s, 1);
  EXPECT_EQ(batch.length(), 2ms);

  oversleep(batch, 3ms, 200);
  oversleep(batch, 400us, 1000);
  EXPECT_EQ(batch.length(), 4ms);

  oversleep(batch, 100us, 500);
  EXPECT_EQ(batch.length(), 2ms);
}

}  // namespace
}  // namespace tidemesh
