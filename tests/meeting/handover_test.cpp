#include "meeting/history_rig.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

// Bo leaves with more than its line passes on in 10 s.
class ALongHandover : public Room {
 protected:
  static constexpr uint32_t kBacklog = 200;

  void SetUp() override {
    gather(ada, bo, cy);
    for (uint32_t number = 0; number < kBacklog; ++number) {
      const Post post{bo.run->mesh.self().run, number, 0, bo.name, std::string(800, 'x'), {}};
      ASSERT_TRUE(give(bo.run->meeting, signed_by(bo, today() - 60'000 + number, post)));
    }
    bo.run->meeting.leave(now);
  }

  Result<> outcome_within(Duration longest) {
    const Meeting& leaver = bo.run->meeting;
    for (const Instant end = now + longest; now < end && !leaver.has_handed_over(now);) pass(step);
    EXPECT_TRUE(leaver.has_handed_over(now));
    return leaver.history().handover().check();
  }
};

TEST_F(ALongHandover, GoesOnUntilSomebodyHasItAll) {
  const Instant began = now;
  EXPECT_TRUE(outcome_within(2min));
  EXPECT_GT(now - began, 11s);
  EXPECT_EQ(std::max(messages_at(ada.run->meeting), messages_at(cy.run->meeting)), kBacklog);
}

TEST_F(ALongHandover, FailsSoonIfTheOthersFallSilent) {
  pass(2s);
  ada.asleep = cy.asleep = true;
  EXPECT_FALSE(outcome_within(20s));
}

TEST_F(ALongHandover, DoesNotFailIfAllTheOthersLeaveToo) {
  for (const Laptop* each : {&ada, &cy}) each->run->meeting.leave(now);
  EXPECT_TRUE(outcome_within(2s));
}

}  // namespace
}  // namespace tidemesh::meeting
