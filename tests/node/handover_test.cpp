#include <gmock/gmock.h>

#include "meeting/history_rig.h"
#include "node/gathering.h"

namespace tidemesh::test {
namespace {

// The leaver alone holds more than its line passes on in 10 s.
class ALongHandover : public testing::Test {
 protected:
  static constexpr uint64_t kBacklog = 400;

  ALongHandover() {
    leaver.set_cap(call.now, Rate::from_kbps(400));
    call.run_for(5s);
    const Identity writer{Seed{9, 9}};
    for (uint64_t number = 0; number < kBacklog; ++number) {
      const meeting::Post post{RunTag{1}, number, 0, "Di", std::string(800, 'x')};
      EXPECT_TRUE(give(leaver.meeting(),
                       meeting::Entry::sign(writer, leaver.meeting().log().key(), 900'000 + number, post)));
    }
  }

  Result<> outcome_within(Duration longest) {
    for (const Instant end = call.now + longest; call.now < end && !leaver.has_left();) call.run_for(100ms);
    EXPECT_TRUE(leaver.has_left());
    return leaver.meeting().history().handover().check();
  }
  size_t most_held() { return std::max(messages_at(call[0].meeting()), messages_at(call[1].meeting())); }

  Gathering call{3};
  Node& leaver = call[2];
};

TEST_F(ALongHandover, GoesOnOffTheAirUntilSomebodyHasItAll) {
  leaver.set_microphone(call.now, true);
  leaver.leave(call.now);
  call.run_for(2s);
  EXPECT_FALSE(leaver.publish(call.now, call.now, Track::speech, {}, Bytes(40)));
  call.run_for(10s);
  EXPECT_FALSE(leaver.has_left());
  EXPECT_GT(leaver.meeting().history().handover().entries_fetched(), 0u);
  EXPECT_FALSE(leaver.meeting().history().handover().check());
  EXPECT_TRUE(outcome_within(40s));
  EXPECT_EQ(most_held(), kBacklog);
}

TEST_F(ALongHandover, IsNotConfirmedByAWalkThatACutHasEnded) {
  leaver.leave(call.now);
  call.run_for(4s);
  call.machines[2].side = 1;
  call.run_for(8s);
  call.machines[2].side = 0;
  EXPECT_TRUE(outcome_within(60s));
  EXPECT_EQ(most_held(), kBacklog);
}

TEST_F(ALongHandover, FailsIfTheOthersFallSilent) {
  leaver.leave(call.now);
  call.run_for(4s);
  call.machines[0].paused = call.machines[1].paused = true;
  EXPECT_FALSE(outcome_within(20s));
}

TEST_F(ALongHandover, OrIfTheLeaverIsCutOffAlready) {
  call.machines[2].side = 1;
  call.run_for(6s);
  leaver.leave(call.now);
  EXPECT_FALSE(outcome_within(10s));
}

TEST_F(ALongHandover, OrIfNoOtherDiskTakesIt) {
  call.machines[0].disk_works = call.machines[1].disk_works = false;
  leaver.leave(call.now);
  EXPECT_FALSE(outcome_within(70s));
  EXPECT_EQ(most_held(), kBacklog);
}

TEST_F(ALongHandover, DoesNotFailIfAllTheOthersLeaveToo) {
  for (const size_t each : {0, 1, 2}) call[each].leave(call.now);
  EXPECT_TRUE(outcome_within(2s));
  EXPECT_TRUE(leaver.meeting().history().handover().is_last_holder());
}

}  // namespace
}  // namespace tidemesh::test
