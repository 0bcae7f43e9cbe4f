#include "media/stalled_feed.h"

#include <gtest/gtest.h>

namespace tidemesh::media {
namespace {

class AFeed : public testing::Test {
 protected:
  Duration lost_in(double level, Duration length) {
    Duration lost{};
    for (const Duration end = time + length; time < end; pass(20ms))
      lost += feed.hear(now, time, level, 20ms);
    return lost;
  }
  void pass(Duration length) {
    now += length;
    time += length;
  }

  Instant now{100s};
  Duration time{};
  StalledFeed feed;
};

TEST_F(AFeed, ThatStopsInMidWordIsOverdueAndIsCountedOnce) {
  EXPECT_EQ(feed.overdue_at(), kNever);
  EXPECT_EQ(lost_in(20, 1s), 0s);
  pass(2s);
  ASSERT_LE(feed.overdue_at(), now);
  EXPECT_EQ(feed.take_overdue(now), 2020ms);
  EXPECT_EQ(lost_in(20, 1s), 0s);
}

TEST_F(AFeed, ThatSendsItsPausesMayNotStopBetweenWordsEither) {
  EXPECT_EQ(lost_in(70, 11s), 0s);
  EXPECT_EQ(lost_in(20, 1s), 0s);
  EXPECT_EQ(lost_in(70, 300ms), 0s);
  EXPECT_NE(feed.overdue_at(), kNever);
  pass(1s);
  EXPECT_EQ(lost_in(70, 1s), 1s);
}

TEST_F(AFeed, WhosePictureGoesOnIsOverdueOnlyOnceThatStops) {
  EXPECT_EQ(lost_in(70, 11s), 0s);
  pass(1min);
  feed.note_picture(now);
  EXPECT_EQ(feed.overdue_at(), now + 2s);
  pass(2s);
  EXPECT_EQ(feed.take_overdue(now), 2s);
}

TEST_F(AFeed, WhosePictureGoesOnStillShowsAHoleInItsSound) {
  EXPECT_EQ(lost_in(20, 1s), 0s);
  pass(5s);
  feed.note_picture(now);
  EXPECT_EQ(lost_in(20, 1s), 5s);
}

TEST_F(AFeed, ThatLeavesThemOutMay) {
  for (const Duration quiet : {200ms, 11'000ms}) {
    EXPECT_EQ(lost_in(20, 1s), 0s);
    EXPECT_EQ(lost_in(50, quiet), 0s);
    EXPECT_EQ(feed.overdue_at(), kNever);
    pass(5s);
  }
}

TEST_F(AFeed, LosesNothingByABurstOrAJumpOfItsClock) {
  EXPECT_EQ(lost_in(20, 1s), 0s);
  now += 1s;
  EXPECT_EQ(lost_in(20, 1s), 0s);
  time += 1h;
  EXPECT_EQ(lost_in(20, 1s), 0s);
}

}  // namespace
}  // namespace tidemesh::media
