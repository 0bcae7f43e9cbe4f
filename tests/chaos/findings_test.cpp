// Faults that chaos found, each cut down to a small meeting. journal/chaos.md tells their stories.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "chaos/trial.h"

namespace tidemesh::lab {
namespace {

using testing::IsEmpty;

Trial meeting_of(int people, int seconds, std::string_view events) {
  return try_scenario(fmt::format(R"(
duration_s = {}
warmup_s = 8
event = [{}]
group = [{{ name = "cable", count = {}, up_kbps = 20000, down_kbps = 100000, access_ms = 6, nat = "cone" }}]
camera = [{{ who = {{ count = 2 }}, talking = 1 }}]
network = {{ regions = ["a", "b"], rtt_ms = [[4, 54], [54, 4]], loss = 0.02, jitter_ms = 2 }}
)",
                                  seconds, events, people));
}

Trial try_on_seed(int seed, std::string_view scenario) {
  return try_scenario(fmt::format("seed = {}\n{}", seed, scenario));
}

TEST(Findings, TwoPeopleWhoShakeHandsAtOnceAfterEachShortCutHearEachOtherAgain) {
  const Verdict verdict =
      meeting_of(2, 200, R"({ at_s = 10, do = "cut", who = { count = 1 }, for_s = 1.7, every_s = 7.013 })");
  EXPECT_LT(verdict.figures["freeze_ms"], 200);
}

TEST(Findings, ACameraKeepsItsRateWhenItsCutHeals) {
  const Verdict verdict =
      meeting_of(7, 30, R"({ at_s = 12, do = "cut", who = { role = "source", count = 1 }, for_s = 6 })");
  EXPECT_GT(verdict.figures["rate_kbps"], 395);
}

TEST(Findings, AViewerWhoMovesDoesNotTakeTheLossesForAShortDownlink) {
  const Verdict verdict = meeting_of(
      10, 80, R"({ at_s = 10, do = "move", who = { role = "relay", count = 1 }, for_s = 5, every_s = 10 })");
  EXPECT_THAT(verdict.broken_promises, IsEmpty());
  EXPECT_LT(verdict.figures["freeze_ms"], 1000);
}

TEST(Findings, PeersThatRestartBehindFullDownlinksPlayNothingLate) {
  const Verdict verdict = meeting_of(16, 40, R"(
    { at_s = 9, do = "set", who = { role = "relay", count = 8 }, down_kbps = 700 },
    { at_s = 11, do = "crash", who = { role = "relay", count = 6 }, for_s = 0.1, every_s = 3 })");
  EXPECT_FALSE(verdict.wrong_or_late);
}

TEST(Findings, SourcesThatRestartBehindShrunkenUplinksVouchForNoQueue) {
  const Trial trial = meeting_of(12, 40, R"(
    { at_s = 9, do = "set", who = { role = "source" }, up_kbps = 700, told = false },
    { at_s = 10, do = "crash", who = { count = 9 }, for_s = 0.1, every_s = 2.5 })");
  EXPECT_FALSE(trial.could_be_late()) << trial.margin->where;
}

TEST(Findings, ALinkThatOpensJustAsAnUplinkFillsWaitsForTheNews) {
  const Trial trial = meeting_of(10, 40, R"(
    { at_s = 9, do = "crash", who = { role = "relay", count = 4 }, for_s = 0.5, every_s = 3 },
    { at_s = 9.55, do = "set", who = { role = "source" }, up_kbps = 1000, told = false, for_s = 1, every_s = 3 })");
  EXPECT_FALSE(trial.could_be_late()) << trial.margin->where;
}

TEST(Findings, AFloodThatFillsTheDownlinkButStopsAtTheNatMakesNothingLate) {
  const Trial trial = meeting_of(8, 24, R"(
    { at_s = 9, do = "set", who = { role = "relay" }, down_kbps = 8000 },
    { at_s = 9, do = "flood", who = { role = "relay", count = 5 }, pps = 3000 },
    { at_s = 11, do = "crash", who = { role = "relay", count = 3 }, for_s = 0.1, every_s = 4 })");
  EXPECT_FALSE(trial.could_be_late()) << trial.margin->where;
}

// One run shows a slightly wrong clock only by luck, so this tries many networks.
void expect_margins(int seeds, std::string_view scenario) {
  for (int seed = 1; seed <= seeds; ++seed) {
    const Trial trial = try_on_seed(seed, scenario);
    ASSERT_TRUE(trial.margin);
    EXPECT_FALSE(trial.could_be_late()) << "seed " << seed << ", " << trial.margin->where;
  }
}

// From seed 70109.
TEST(Findings, LastMilesThatShortenByLessThanTheJitterMakeNothingLate) {
  expect_margins(20, R"(
duration_s = 24
warmup_s = 8
event = [{ at_s = 15, do = "set", who = { count = 2 }, access_ms = 7, every_s = 0.8 }]
group = [{ name = "dsl", count = 12, up_kbps = 8000, down_kbps = 30000, access_ms = [8, 15], clock_drift_ppm = [-200, 200] }]
camera = [{ who = { count = 6 }, max_kbps = 100, min_kbps = 50, trace = "constant" }]
network = { regions = ["a", "b"], rtt_ms = [[4, 30], [30, 4]], loss = 0, jitter_ms = 20 }
)");
}

// From the clocks' seed 3313.
TEST(Findings, ALastMileThatShortensWhileAFloodHidesTheWayInMakesNothingLate) {
  expect_margins(50, R"(
duration_s = 26
warmup_s = 8
event = [{ at_s = 14.03, do = "flood", who = { count = 2 }, pps = 521, for_s = 0.66, every_s = 1.89 },
         { at_s = 19.24, do = "set", who = { count = 2 }, access_ms = 1.1, for_s = 0.59, every_s = 2.35 }]
camera = [{ who = { count = 1 }, talking = 1 }]
network = { regions = ["a", "b"], rtt_ms = [[4, 17], [17, 4]], loss = 0, jitter_ms = 5 }

[[group]]
name = "first"
count = 4
up_kbps = 1986
down_kbps = 15716
access_ms = [15.7, 31.3]
asymmetry_ms = 10
buffer_ms = 10
nat = "cone"
clock_offset_ms = [-3600000, 3600000]
clock_drift_ppm = [-200, 200]

[[group]]
name = "second"
count = 3
up_kbps = 12084
down_kbps = 907
access_ms = [7.0, 13.9]
asymmetry_ms = 10
buffer_ms = 100
nat = "cone"
clock_offset_ms = [-3600000, 3600000]
clock_drift_ppm = [-50, 50]
)");
}

TEST(Findings, AWalledCameraWhoseAnchorsTurnSlowIsSoonSeenThroughAnother) {
  const Verdict verdict = try_scenario(R"(
duration_s = 24
warmup_s = 8
event = [{ at_s = 10, do = "set", who = { role = "invite", pick = "busiest", count = 2 }, access_ms = 120 }]
group = [{ name = "cable", count = 12, up_kbps = 20000, down_kbps = 100000, access_ms = 6, nat = "cone" },
         { name = "walled", count = 1, up_kbps = 20000, down_kbps = 100000, access_ms = 6, nat = "symmetric" }]
camera = [{ who = { group = "walled" } }]
network = { regions = ["a"], rtt_ms = [[4]], loss = 0.01, jitter_ms = 2 }
)");
  EXPECT_THAT(verdict.broken_promises, IsEmpty());
  EXPECT_LT(verdict.figures["freeze_ms"], 1500);
}

TEST(Findings, NobodyWaitsForAWalledCamerasDeadAnchor) {
  for (int seed = 1; seed <= 5; ++seed) {
    const Verdict verdict = try_on_seed(seed, R"(
duration_s = 16
warmup_s = 8
event = [{ at_s = 11, who = { role = "relay", pick = "busiest", count = 1 }, do = "crash" }]
group = [{ name = "open", count = 9, up_kbps = 50000, down_kbps = 300000, access_ms = [1, 4] },
  { name = "cone", count = 21, up_kbps = 20000, down_kbps = 100000, access_ms = [4, 8], nat = "cone" },
  { name = "walled", count = 1, up_kbps = 8000, down_kbps = 40000, access_ms = 14, nat = "symmetric" }]
camera = [{ who = { group = "walled" } }]
network = { regions = ["a", "b"], rtt_ms = [[4, 80], [80, 4]], loss = 0.02, jitter_ms = 2 }
)");
    EXPECT_LT(verdict.figures["freeze_ms"], 450) << seed;
  }
}

TEST(Findings, AWalledCameraThatIsCutOffFromAllItsAnchorsSoonNamesOthers) {
  const Verdict verdict = try_scenario(R"(
duration_s = 16
warmup_s = 8
event = [{ at_s = 11, do = "cut", who = { role = "invite" }, from = { group = "walled" } }]
group = [{ name = "near", count = 3, regions = { a = 1 }, up_kbps = 90000, down_kbps = 300000, access_ms = 2 },
  { name = "open", count = 4, up_kbps = 20000, down_kbps = 100000, access_ms = 6 },
  { name = "cone", count = 12, up_kbps = 20000, down_kbps = 100000, access_ms = 6, nat = "cone" },
  { name = "walled", count = 1, regions = { a = 1 }, up_kbps = 8000, down_kbps = 40000, access_ms = 14, nat = "symmetric" }]
camera = [{ who = { group = "walled" } }]
network = { regions = ["a", "b"], rtt_ms = [[4, 54], [54, 4]], loss = 0.02, jitter_ms = 2 }
)");
  EXPECT_LT(verdict.figures["freeze_ms"], 1100);
}

TEST(Findings, ACameraPausedForLongerThanItsLinksLastSoonHasItsClockBelievedFarAway) {
  for (int seed = 1; seed <= 4; ++seed) {
    const Trial trial = try_on_seed(seed, R"(
duration_s = 24
warmup_s = 8
event = [{ at_s = 9, do = "pause", who = { role = "source" }, for_s = 8.2 }]
group = [{ name = "cable", count = 10, up_kbps = 20000, down_kbps = 100000, access_ms = 6 }]
camera = [{ who = { count = 1 }, talking = 1 }]
network = { regions = ["a", "b"], rtt_ms = [[4, 124], [124, 4]], loss = 0.01, jitter_ms = 2 }
)");
    EXPECT_THAT(trial.broken_promises, IsEmpty()) << seed;
    EXPECT_FALSE(trial.could_be_late()) << trial.margin->where;
  }
}

TEST(Findings, ThoseWhoMoveWithAllTheirNeighboursTurnToOpenPeersElsewhere) {
  const Verdict verdict = try_scenario(R"(
duration_s = 20
warmup_s = 8
event = [{ at_s = 9, do = "crash", who = { role = "invite" } },
         { at_s = 14, do = "move", who = { region = "a" } }]
group = [
  { name = "doors", count = 3, regions = { b = 1 }, up_kbps = 20000, down_kbps = 99000, access_ms = 6 },
  { name = "open", count = 34, regions = { a = 30, b = 4 }, up_kbps = 20000, down_kbps = 99000, access_ms = 6 },
  { name = "cone", count = 8, regions = { a = 1 }, up_kbps = 20000, down_kbps = 99000, access_ms = 6, nat = "cone" }]
camera = [{ who = { group = "open", region = "a", count = 1 }, max_kbps = 200, talking = 1 }]
network = { regions = ["a", "b"], rtt_ms = [[4, 54], [54, 4]], loss = 0.01, jitter_ms = 2 }
)");
  EXPECT_THAT(verdict.broken_promises, IsEmpty());
  EXPECT_LT(verdict.figures["freeze_ms"], 1500);
}

TEST(Findings, TheLastFramesOfACameraThatIsTurnedOffArePlayed) {
  const Verdict verdict = try_scenario(R"(
duration_s = 14
warmup_s = 8
group = [{ name = "cable", count = 40, up_kbps = 20000, down_kbps = 100000, access_ms = 6 }]
camera = [{ who = { count = 4 }, trace = "constant", talking = 4, stop_s = [10, 13] }]
network = { regions = ["a", "b"], rtt_ms = [[4, 54], [54, 4]], loss = 0 }
)");
  EXPECT_EQ(verdict.figures["on_time"], 1);
  EXPECT_EQ(verdict.figures["speech_on_time"], 1);
}

TEST(Findings, TheDeathOfAGatewayFreezesItsViewersForUnderAThirdOfASecond) {
  const Verdict verdict = meeting_of(
      50, 24,
      R"({ at_s = 10, do = "crash", who = { role = "relay", pick = "busiest", count = 1 }, every_s = 3 })");
  EXPECT_LT(verdict.figures["freeze_ms"], 333);
}

}  // namespace
}  // namespace tidemesh::lab
