#include <gtest/gtest.h>

#include "judge/flawless_call.h"
#include "judge/judge.h"

namespace tidemesh::lab {
namespace {

struct WhereTheTimeGoes : testing::Test, FlawlessCall {
  Phases phases() const { return judge(record, 2).detail.phases; }
  void delay(PeerIndex receiver, Duration by) {
    for (PlayedFrame& frame : record.peers[receiver].played) frame.at += by;
  }
};

TEST_F(WhereTheTimeGoes, OneLateViewerIsTheWholeTailOfItsRegion) {
  delay(7, 30ms);
  const Phases found = phases();
  EXPECT_EQ(found.everywhere.half.percentile(100), kDelay);
  EXPECT_EQ(found.everywhere.last.percentile(1), kDelay + 30ms);
  EXPECT_EQ(found.into_region.percentile(100), kDelay);
  EXPECT_EQ(found.within_region.half.percentile(100), 0ms);
  EXPECT_EQ(found.within_region.last.percentile(1), 30ms);
  EXPECT_DOUBLE_EQ(found.was_last[7], 1);
}

TEST_F(WhereTheTimeGoes, AFrameThatSomebodyMissedNeverReachedItsLastViewer) {
  miss_all(4, {0s, 50s});
  miss_all(5, {0s, 50s});
  const Phases found = phases();
  EXPECT_EQ(found.everywhere.half.percentile(100), kDelay);
  EXPECT_EQ(found.everywhere.last.percentile(1), kOpenEnded);
  EXPECT_DOUBLE_EQ(found.was_last[4], 0.5);
}

TEST_F(WhereTheTimeGoes, TheStartEndsWithAViewersSlowestCamera) {
  miss(6, 1, {0s, 7s});  // the cameras come on at 5 s
  const Phases found = phases();
  EXPECT_EQ(found.first_picture.percentile(100), kDelay);
  EXPECT_EQ(found.every_picture.percentile(90), kDelay);
  EXPECT_EQ(found.every_picture.percentile(100), 2s + kDelay);
}

TEST_F(WhereTheTimeGoes, WhatANodeNeitherComputesNorWaitsForIsSleep) {
  record.peers[3].process = {{.at = 50s, .cpu = 10s, .kernel = 4s, .core_wait = 5s, .disk_wait = 1s}};
  const std::vector<TimeShares> nodes = judge(record, 2).detail.time_shares;
  ASSERT_EQ(nodes.size(), 1);
  EXPECT_NEAR(nodes[0].user, 0.12, 1e-6);
  EXPECT_NEAR(nodes[0].kernel, 0.08, 1e-6);
  EXPECT_NEAR(nodes[0].core_wait, 0.10, 1e-6);
  EXPECT_NEAR(nodes[0].asleep, 0.68, 1e-6);
}

}  // namespace
}  // namespace tidemesh::lab
