#include "node/guests_rig.h"

namespace tidemesh::test {
namespace {

class AChairsDeadline : public Guests {
 protected:
  Result<meeting::EntryId> order_ms(int64_t ms) {
    const auto given = chair().meeting().act(now, {.verb = Verb::deadline, .count = ms});
    run_for(1s);
    return given;
  }
  // Of ten frames that reach their host at that age.
  size_t played_at_age(Duration age) {
    played.clear();
    for (int frame = 0; frame < 10; ++frame) {
      speaker.send(now, speaker.frame(now - age, Track::speech, speaker.number++, Bytes(100, 1)));
      run_for(kFrameGap);
    }
    run_for(1s);
    return played[Track::speech];
  }

  Guest& speaker = add(1);
};

TEST_F(AChairsDeadline, HoldsAtEveryNodeFromThenOnWhetherLongerOrShorter) {
  speaker.host->guests().set_microphone(now, speaker.id, true);
  run_for(1s);
  EXPECT_EQ(played_at_age(250ms), 0u);
  longest_deadline = 400ms;
  ASSERT_TRUE(order_ms(400));
  EXPECT_EQ(played_at_age(250ms), 10u);
  EXPECT_EQ(played_at_age(395ms), 0u);

  start(2);
  run_for(4s);
  for (const auto& node : nodes) EXPECT_EQ(node->status(now).deadline, 400ms);

  ASSERT_TRUE(order_ms(100));
  EXPECT_EQ(played_at_age(95ms), 0u);
  EXPECT_EQ(played_at_age(20ms), 10u);
}

TEST_F(AChairsDeadline, IsRefusedOutOfRangeAndFromAnybodyElse) {
  for (const int64_t ms : {-1, 0, 19, 2001})
    EXPECT_EQ(order_ms(ms).error().message, "a deadline is from 20 to 2000 ms");
  EXPECT_FALSE(nodes[1]->meeting().act(now, {.verb = Verb::deadline, .count = 300}));
  EXPECT_EQ(chair().deadline(), 150ms);
}

}  // namespace
}  // namespace tidemesh::test
