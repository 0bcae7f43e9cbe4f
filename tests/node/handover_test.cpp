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
    return leaver.meeting().history().handover().check({});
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
  EXPECT_FALSE(leaver.meeting().history().handover().check({}));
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

TEST_F(ALongHandover, OrIfTheOthersLeaveMidway) {
  leaver.leave(call.now);
  call.run_for(5s);
  for (const size_t each : {0, 1}) call[each].leave(call.now);
  EXPECT_FALSE(outcome_within(2s));
}

TEST_F(ALongHandover, DoesNotFailIfAllLeaveTogetherBeforeAnybodyHasAsked) {
  for (const size_t each : {0, 1, 2}) call[each].leave(call.now);
  EXPECT_TRUE(outcome_within(2s));
  EXPECT_TRUE(leaver.meeting().history().handover().is_last_holder());
}

// The taker has asked for them all as news, and its walk waits behind that.
TEST(AHandover, OfARushOfVisitsGoesOnWhileTheyComeAsNews) {
  Gathering call{2};
  Node& leaver = call[1];
  leaver.set_cap(call.now, Rate::from_kbps(64));
  call.run_for(5s);
  auto& history = const_cast<meeting::History&>(leaver.meeting().history());
  for (uint64_t number = 1; number <= 500; ++number, call.run_for(10ms)) {
    meeting::GuestVisits batch{RunTag{7}, number};
    for (uint64_t seat = 0; seat < 16; ++seat) batch.went.push_back({16 * number + seat, 1'000'000});
    const auto date = static_cast<meeting::Date>(call.now.time_since_epoch() / 1ms);
    history.write({call.now, date, date}, std::move(batch));
  }
  leaver.leave(call.now);
  for (int second = 0; second < 120 && !leaver.has_left(); ++second) call.run_for(1s);
  EXPECT_TRUE(leaver.has_left());
  EXPECT_TRUE(history.handover().check({}));
  EXPECT_EQ(call[0].meeting().history().attendance().hosts_of_batches().size(), 500u);
}

}  // namespace
}  // namespace tidemesh::test
