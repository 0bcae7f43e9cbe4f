#include "guest/processor_room.h"

#include <gtest/gtest.h>

namespace tidemesh::guest {
namespace {

constexpr Rate kLine = Rate::from_kbps(400'000);

// After ten seconds of sending that much, in turns that fill that share of the time.
Rate room_of(double busy, double upload_kbps, Duration job = {}) {
  ProcessorRoom room;
  for (Instant now{}; now < Instant{10s}; now += 100ms) {
    for (int turn = 0; turn < 40; ++turn) room.note_turn(from_ms(2.5 * busy));
    if (now == Instant{9900ms}) room.note_turn(job);
    room.update(now, Rate::from_kbps(upload_kbps));
  }
  return room.within(kLine);
}

TEST(AHostsProcessor, LeavesItsLineToDecideWhileItHasTime) {
  EXPECT_EQ(room_of(0.1, 2'000), kLine);
  EXPECT_EQ(room_of(0.4, 250'000), kLine);
}

TEST(AHostsProcessor, LimitsItsRoomBeforeItIsFull) {
  EXPECT_NEAR(room_of(0.6, 150'000).kbps(), 225'000, 5'000);
  EXPECT_LT(room_of(0.95, 150'000).kbps(), 140'000);
}

TEST(AHostsProcessor, DoesNotBlameAFewGuestsForOtherWork) {
  EXPECT_GT(room_of(0.5, 1'000).kbps(), 100'000);
  EXPECT_GE(room_of(1, 1'000).kbps(), 20'000);
}

TEST(AHostsProcessor, OverlooksOneLongJob) { EXPECT_EQ(room_of(0.1, 50'000, 3s), kLine); }

}  // namespace
}  // namespace tidemesh::guest
