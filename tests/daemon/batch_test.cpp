#include "daemon/batch.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

void take_turns(Batch& batch, Duration late, int times) {
  for (int time = 0; time < times; ++time) batch.on_turn(late);
}

TEST(Batch, DoublesWhileTheNodeQueuesForACoreButNotForOnePause) {
  Batch batch{2ms};
  take_turns(batch, 100us, 1000);
  take_turns(batch, 5s, 1);
  EXPECT_EQ(batch.length(), 2ms);

  take_turns(batch, 900us, 1000);
  EXPECT_EQ(batch.length(), 4ms);

  take_turns(batch, 100us, 500);
  EXPECT_EQ(batch.length(), 2ms);
}

TEST(Batch, StaysDoubledWhileACrowdThinsAndComesBackSoonAfterItHasGone) {
  Batch batch{2ms};
  take_turns(batch, 100us, 1000);
  take_turns(batch, 5s, 1);

  take_turns(batch, 3ms, 200);
  take_turns(batch, 400us, 1000);
  EXPECT_EQ(batch.length(), 4ms);

  take_turns(batch, 100us, 500);
  EXPECT_EQ(batch.length(), 2ms);
}

TEST(Batch, IsAsLongAsAStrainedNodeAsksHoweverPromptItsTurnsAre) {
  Batch batch{2ms};
  batch.stretch_to(4);
  take_turns(batch, 100us, 3000);
  EXPECT_EQ(batch.length(), 8ms);
  batch.stretch_to(1);
  EXPECT_EQ(batch.length(), 2ms);
}

}  // namespace
}  // namespace tidemesh
