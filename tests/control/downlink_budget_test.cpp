#include "control/downlink_budget.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "control/spare_allowance.h"

namespace tidemesh {
namespace {

constexpr Rate kbps(double rate) { return Rate::from_kbps(rate); }
constexpr StreamId kVoice = stream_of(RunTag{99}, Track::speech);
constexpr StreamId camera(uint32_t number) { return stream_of(RunTag{number}, Track::video); }

// A viewer of ten cameras and a voice, whose senders spend all that they want and are granted.
class DownlinkBudgetTest : public testing::Test {
 protected:
  DownlinkBudgetTest() {
    for (uint32_t number = 1; number <= 10; ++number) claims.push_back({camera(number), 1});
    claims.push_back({kVoice, 1});
  }

  void want_spares_for_all(Rate rate) {
    for (const DownlinkBudget::Claim& claim : claims) wanted[claim.stream] = rate;
    wanted[kVoice] = kbps(90);
  }

  void run(Duration span, Rate needed, Duration full_for = {}) {
    for (const Instant end = now + span; now < end; now += 100ms) {
      const Rate mixes = std::min(wanted_mixes, budget.grant_for_mixes());
      budget.on_mix(static_cast<size_t>(mixes.bytes_in(100ms)));
      sent = needed + mixes;
      for (const auto& [stream, rate] : wanted) {
        const Rate spares = std::min(rate, budget.grant(stream));
        budget.on_spare(stream, static_cast<size_t>(spares.bytes_in(100ms)));
        sent = sent + spares;
      }
      bytes_ += static_cast<uint64_t>(sent.bytes_in(100ms));
      budget.update(now, {kLine, bytes_, full_for}, claims);
    }
  }

  static constexpr Rate kLine = kbps(9000);
  DownlinkBudget budget;
  std::vector<DownlinkBudget::Claim> claims;
  std::map<StreamId, Rate> wanted;
  Rate wanted_mixes;
  Rate sent;
  Instant now{1h};

 private:
  uint64_t bytes_ = 0;
};

TEST_F(DownlinkBudgetTest, AllSendersTogetherFitTheLineHoweverMuchTheyWant) {
  want_spares_for_all(kbps(2000));
  wanted_mixes = kbps(500);
  run(5s, kbps(5000));
  EXPECT_LT(sent, kLine * 0.85);
  EXPECT_GT(sent, kLine * 0.75);
}

TEST_F(DownlinkBudgetTest, WhatOthersLeaveGoesToTheOneCameraThatNeedsIt) {
  wanted[camera(3)] = kbps(1000);
  run(10s, kbps(5000));
  EXPECT_GE(budget.grant(camera(3)), kbps(1000));
}

TEST_F(DownlinkBudgetTest, DoubledStreamsTakeTheRoomOfSparesAndOfSpeechLast) {
  want_spares_for_all(kbps(400));
  run(5s, kbps(5000));
  EXPECT_TRUE(budget.has_room_for(kbps(500)));
  run(3s, kbps(7250));
  EXPECT_FALSE(budget.has_room_for(kbps(500)));
  EXPECT_LT(budget.grant(camera(1)), kbps(10));
  EXPECT_GE(budget.grant(kVoice), kbps(90));
}

TEST_F(DownlinkBudgetTest, AnOverflowTakesAllGrantsBackAndTheyReturnWithinTenSeconds) {
  want_spares_for_all(kbps(200));
  run(5s, kbps(5000));
  // Half of what is needed is dropped, which must not pass for room.
  run(2s, kbps(2500), 500ms);
  EXPECT_TRUE(budget.is_crowded());
  EXPECT_EQ(budget.grant(camera(1)), Rate{});
  EXPECT_EQ(budget.grant_for_mixes(), Rate{});

  run(10s, kbps(5000));
  EXPECT_FALSE(budget.is_crowded());
  EXPECT_GT(budget.grant(camera(1)), kbps(100));
}

TEST(SpareAllowance, ASenderKeepsToItsGrantAndStopsWhenThatIsNotRenewed) {
  SpareAllowance allowance;
  Instant now{1h};
  EXPECT_EQ(allowance.take(now, 1, 1000), 0u);

  size_t spares = 0;
  for (int frame = 0; frame < 300; ++frame, now += 33ms) {
    if (frame % 15 == 0) allowance.set_grant(now, kbps(80));
    spares += allowance.take(now, 5, 1000);
  }
  EXPECT_GE(spares, 99u);
  EXPECT_LE(spares, 110u);
  EXPECT_LT(allowance.discount(now), 0.01);

  EXPECT_EQ(allowance.take(now + 2s, 1, 1000), 0u);
  allowance.set_grant(now + 2s, kbps(80));
  EXPECT_EQ(allowance.discount(now + 2s), 1);
}

}  // namespace
}  // namespace tidemesh
