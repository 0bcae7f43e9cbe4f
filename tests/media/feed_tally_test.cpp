#include "media/feed_tally.h"

#include <gmock/gmock.h>

#include "media/rtp.h"

namespace tidemesh::media {
namespace {

class AFeedsTally : public testing::Test {
 protected:
  void send(Duration length, uint32_t sender = 1) {
    for (const Instant end = now + length; now < end; now += 20ms, time += 20ms) {
      holes += tally.hear(now, sender, time, 20ms);
      take();
    }
  }
  void wait(Duration length) {
    for (const Instant end = now + length; now < end; now += 20ms) take();
  }
  void take() {
    const std::optional<bool> is_whole = tally.poll(now);
    if (is_whole) tallied_at = now;
    doubts += is_whole == false;
  }

  FeedTally tally;
  Instant now{100s};
  Duration time{};
  Instant tallied_at = kLongAgo;
  Duration holes{};
  int doubts = 0;
};

TEST_F(AFeedsTally, GoesOnBeforeAnySenderAndAfterAGoodbyeButNotAfterAMereStop) {
  wait(5s);
  EXPECT_LT(now - tallied_at, 300ms);
  send(2s);
  wait(30s);
  EXPECT_GT(now - tallied_at, 29s);
  tally.note_goodbye(2);
  wait(1s);
  EXPECT_TRUE(tally.is_stalled(now));
  tally.note_goodbye(1);
  wait(1s);
  EXPECT_LT(now - tallied_at, 300ms);
  send(1s, 2);
  EXPECT_EQ(doubts, 0);
}

TEST_F(AFeedsTally, CoversAStallWhoseSoundAllComesLater) {
  send(1s);
  wait(3s);
  send(1s);
  EXPECT_LT(now - tallied_at, 300ms);
  EXPECT_EQ(doubts, 0);
}

TEST_F(AFeedsTally, LeavesUnknownAHoleInItsTimesAndTheTimeBetweenTwoSenders) {
  send(1s);
  wait(700ms);
  time += 700ms;
  send(1s);
  EXPECT_EQ(holes, 700ms);
  wait(2s);
  send(1s, 2);
  EXPECT_EQ(doubts, 2);
}

TEST(Rtcp, NamesThoseWhoSayGoodbyeAlsoAfterAReportAndHoweverItIsCutShort) {
  Bytes datagram = write_rtcp({.sender = 7});
  EXPECT_THAT(goodbyes_in(datagram), testing::IsEmpty());
  for (const uint8_t byte : {0x82, 203, 0, 2, 0, 0, 1, 2, 0, 0, 0, 7}) datagram.push_back(byte);
  EXPECT_THAT(goodbyes_in(datagram), testing::ElementsAre(258, 7));
  for (datagram.pop_back(); !datagram.empty(); datagram.pop_back())
    EXPECT_THAT(goodbyes_in(datagram), testing::IsEmpty());
}

}  // namespace
}  // namespace tidemesh::media
