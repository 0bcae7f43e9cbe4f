#include <gmock/gmock.h>

#include "judge/flawless_call.h"
#include "judge/judge.h"

namespace tidemesh::lab {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

constexpr double kPairs = 27;
constexpr double kFramesOfAPair = 997;  // from 10 s until 150 ms before the end

auto about(double value) { return Optional(DoubleNear(value, 1e-9)); }

TEST(Figures, OfAFlawlessCallAreKnown) {
  const Figures figures = judge(FlawlessCall{}.record, 2).figures;
  for (const char* key : {"served_pairs", "fairness", "eligible_share", "on_time", "speech_on_time",
                          "worst_pair", "watchable"}) {
    EXPECT_EQ(figures[key], 1) << key;
  }
  EXPECT_EQ(figures["rate_kbps"], 400);
  EXPECT_EQ(figures["freeze_ms"], 40);
  EXPECT_EQ(figures["delay_p99_ms"], 50);
  EXPECT_EQ(figures["excess_p99_ms"], 50 - (2 + 2 + 2));
  EXPECT_THAT(figures["upload_per_useful"], about((3 * 8000 + 7 * 4000) / (kPairs * 400)));
  for (const char* key : {"recovery_s", "settle_s", "join_s", "max_cores", "lab_lag_ms"})
    EXPECT_FALSE(figures[key]) << key;
}

TEST(Figures, OneMissSpoilsThePictureUntilTheNextKeyFrame) {
  FlawlessCall call;
  call.miss(5, 1, {21400ms, 21401ms});  // the tenth after a key frame
  const Figures figures = judge(call.record, 2).figures;
  EXPECT_THAT(figures["on_time"], about(1 - 1 / (kPairs * kFramesOfAPair)));
  EXPECT_THAT(figures["watchable"], about(1 - 40 / (kPairs * kFramesOfAPair)));
  EXPECT_EQ(figures["freeze_ms"], 80);
}

TEST(Figures, ADownlinksLoadIsThatOfItsBusiestSecond) {
  FlawlessCall call;
  const double bytes_a_second = call.record.cast.peers[5].link.down.kbps() * 125;
  call.record.peers[5].inbound.add(3s, static_cast<size_t>(9 * bytes_a_second));  // in the warm-up
  call.record.peers[5].inbound.add(20100ms, static_cast<size_t>(bytes_a_second));
  call.record.peers[5].inbound.add(20900ms, static_cast<size_t>(bytes_a_second / 2));
  const Verdict verdict = judge(call.record, 2);
  EXPECT_THAT(verdict.figures["downlink_load"], about(1.5));
  EXPECT_THAT(verdict.detail.seconds[3].downlink_load, about(9));
}

TEST(Figures, GraceExcusesOnlyItsOwnPartOfAFreeze) {
  FlawlessCall call;
  call.miss(5, 1, {20s, 25s});
  EXPECT_EQ(judge(call.record, 2).figures["unexcused_freeze_ms"], 5040);
  call.record.faults.push_back({FaultKind::move, {21s}, {7}});
  const Figures figures = judge(call.record, 2).figures;
  EXPECT_EQ(figures["freeze_ms"], 5040);
  EXPECT_EQ(figures["unexcused_freeze_ms"], 3040);
}

TEST(Figures, AMissCountsAsASecondOfDelay) {
  FlawlessCall call;
  call.miss_all(5, {20s, 20500ms});
  const Figures figures = judge(call.record, 2).figures;
  EXPECT_EQ(figures["delay_p99_ms"], 50);
  EXPECT_EQ(figures["worst_receiver_p99_ms"], 1000);
}

TEST(Figures, APairThatLosesItsBigFramesIsNotServed) {
  FlawlessCall call;
  for (SentFrame& frame : call.record.peers[1].sent) frame.bytes *= frame.key ? 10 : 1;
  for (Duration at = 11s; at < 30s; at += 2s) call.miss(5, 1, {at, at + 1ms});
  EXPECT_THAT(judge(call.record, 2).figures["served_pairs"], about(1 - 1 / kPairs));
}

TEST(Figures, ASourceBelowFullRateServesNobodyUnlessTheScenarioExpectsAsMuch) {
  const auto served_at_300 = [](const std::string& expectation) {
    FlawlessCall call{expectation};
    call.record.peers[1].targets.front().rate = Rate::from_kbps(300);
    return judge(call.record, 2).figures["served_pairs"];
  };
  EXPECT_THAT(served_at_300(""), about(2.0 / 3));
  EXPECT_EQ(served_at_300("[[expect]]\n at_least = { rate_kbps = 310 }"), 1);
}

TEST(Figures, JoiningEndsWhenTheLastNeededCameraPlays) {
  FlawlessCall call;
  call.record.peers[5].runs = {{20s}};
  call.record.peers[5].watches = {{20s, true}};
  call.miss_all(5, {0s, 20400ms});
  call.miss(5, 2, {0s, 21s});
  EXPECT_EQ(judge(call.record, 2).figures["join_s"], 1.05);
  call.miss(5, 2, {});
  EXPECT_EQ(judge(call.record, 2).figures["join_s"], 1000);
}

TEST(Figures, CountersAndProcessorTimeAddUpAcrossARestart) {
  FlawlessCall call;
  PeerLog& log = call.record.peers[5];
  log.runs = {{0s, 20s}, {30s}};
  log.counters = {{10s, {.media_bytes_received = 500, .useless_bytes_received = 500}},
                  {20s, {.media_bytes_received = 1500, .useless_bytes_received = 600}},
                  {50s, {.media_bytes_received = 1000}}};
  log.process = {{10s, 5s, 10'000'000}, {20s, 6s, 40'000'000}, {50s, 2s, 20'000'000}};
  const Figures figures = judge(call.record, 2).figures;
  EXPECT_THAT(figures["useless_share"], about(0.05));
  EXPECT_THAT(figures["max_cores"], about(0.1));
  EXPECT_EQ(figures["max_rss_mb"], 40);
}

TEST(Figures, AnExpectationSeesOnlyItsOwnWindow) {
  FlawlessCall call{R"(
    [[expect]]
    to_s = 20
    at_least = { on_time = 1 }
    [[expect]]
    from_s = 20
    at_least = { on_time = 1 })"};
  call.miss(5, 1, {20s, 20001ms});
  const Verdict verdict = judge(call.record, 2);
  EXPECT_THAT(verdict.missed_expectations, ElementsAre(HasSubstr("on_time from 20 to 50 s")));
  EXPECT_EQ(verdict.windows.size(), 2);
  EXPECT_EQ(verdict.exit_code(), 1);
}

TEST(Figures, ALimitOnSwitchingIsMissedWhereNobodySwitched) {
  FlawlessCall call{R"(
    [[expect]]
    at_most = { switch_s = 0.5 })"};
  EXPECT_THAT(judge(call.record, 2).missed_expectations, ElementsAre(HasSubstr("switch_s")));
}

TEST(Figures, AreTheSameOnAnyNumberOfThreads) {
  FlawlessCall call;
  for (PeerIndex receiver = 3; receiver < 10; ++receiver) call.miss_all(receiver, {20s, 22s});
  const Verdict one = judge(call.record, 1);
  const Verdict many = judge(call.record, 7);
  EXPECT_EQ(one.broken_promises, many.broken_promises);
  for (const auto& [key, value] : one.figures.list) EXPECT_EQ(many.figures[key], value) << key;
}

}  // namespace
}  // namespace tidemesh::lab
