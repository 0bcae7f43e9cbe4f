// Nodes that start behind somebody else's file transfer. See journal/standing-queues.md.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "chaos/draw.h"
#include "chaos/trial.h"

namespace tidemesh::lab {
namespace {

void expect_nothing_late(const Trial& trial) {
  EXPECT_FALSE(trial.wrong_or_late);
  ASSERT_TRUE(trial.margin);
  EXPECT_FALSE(trial.could_be_late()) << to_ms(trial.margin->least) << " ms " << trial.margin->where;
}

class BehindAStandingQueue : public testing::TestWithParam<std::tuple<int, std::string>> {};

// The transfers end at 24 s, when frames come quickly again to clocks that were set behind the queue.
TEST_P(BehindAStandingQueue, NoSourceRelayOrViewerMakesAFrameLate) {
  const auto& [buffer_ms, direction] = GetParam();
  expect_nothing_late(try_scenario(fmt::format(R"(
duration_s = 28
warmup_s = 8
network = {{ regions = ["a", "b"], rtt_ms = [[4, 50], [50, 4]], loss = 0.02, jitter_ms = 2 }}
group = [
  {{ name = "quiet", count = 3, up_kbps = 5000, down_kbps = 50000, access_ms = 4, nat = "none" }},
  {{ name = "source", count = 1, up_kbps = 10000, down_kbps = 50000, access_ms = 2, nat = "cone", buffer_ms = {0}, start_s = 4 }},
  {{ name = "relay", count = 2, up_kbps = 40000, down_kbps = 50000, access_ms = 2, nat = "none", buffer_ms = {0}, start_s = [2, 6] }},
  {{ name = "viewer", count = 3, up_kbps = 5000, down_kbps = 20000, access_ms = 2, nat = "cone", buffer_ms = {0}, start_s = [2, 10] }},
]
camera = [{{ who = {{ group = "quiet", count = 1 }} }}, {{ who = {{ group = "source" }} }}]
event = [{{ at_s = 0, for_s = 24, do = "bulk", direction = "{1}", who = {{ group = ["source", "relay", "viewer"] }} }}]
)",
                                               buffer_ms, direction)));
}

INSTANTIATE_TEST_SUITE_P(Of, BehindAStandingQueue,
                         testing::Combine(testing::Values(20, 50, 100, 200, 500),
                                          testing::Values("up", "down")),
                         [](const auto& each) {
                           return fmt::format("{}ms_{}", std::get<0>(each.param), std::get<1>(each.param));
                         });

TEST(StandingQueues, MakeNothingLateInDrawnMeetings) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(fmt::format("chaos --queues --seed {}", seed));
    expect_nothing_late(try_scenario(draw_queue_scenario(seed)));
  }
}

// One link's luck passed for an idle line in the first three, and a moving queue for drift in the last two.
TEST(StandingQueues, MakeNothingLateInMeetingsThatOnceCould) {
  for (const uint64_t seed : {2097, 2216, 2293, 2178, 2244}) {
    SCOPED_TRACE(fmt::format("chaos --queues --seed {}", seed));
    expect_nothing_late(try_scenario(draw_queue_scenario(seed)));
  }
}

TEST(StandingQueues, ThatComeLaterMakeNothingLateInDrawnMeetings) {
  for (const uint64_t seed : {23, 116, 134, 135, 183, 184}) {
    SCOPED_TRACE(fmt::format("chaos --late-queues --seed {}", seed));
    expect_nothing_late(try_scenario(draw_late_queue_scenario(seed)));
  }
}

class BehindALastingQueue : public testing::TestWithParam<std::string> {};

// The links to the latecomers have had no time to learn their drift, so their floors loosen by 2 ms a second.
// A minute later they show no queue, and the source's restarts keep opening links behind it.
TEST_P(BehindALastingQueue, AYoungLinkDoesNotForgetIt) {
  expect_nothing_late(try_scenario(fmt::format(R"(
duration_s = 100
warmup_s = 8
network = {{ regions = ["a", "b"], rtt_ms = [[4, 30], [30, 4]], loss = 0.015, jitter_ms = 1 }}
group = [
  {{ name = "quiet", count = 4, up_kbps = 20000, down_kbps = 50000, access_ms = 2, nat = "none" }},
  {{ name = "late", count = 2, up_kbps = 20000, down_kbps = 50000, access_ms = 2, nat = "none", start_s = [11, 11.8] }},
  {{ name = "source", count = 1, up_kbps = 10000, down_kbps = 50000, access_ms = 2, nat = "cone" }},
  {{ name = "office", count = 4, regions = {{ a = 1 }}, site = 4, up_kbps = 5000, down_kbps = 10000, access_ms = 2, nat = "cone", buffer_ms = 100 }},
]
camera = [{{ who = {{ group = "source" }} }}]
event = [
  {{ at_s = 12, {}, who = {{ group = "office", count = 1 }} }},
  {{ at_s = 30, for_s = 1, every_s = 10, do = "crash", who = {{ group = "source" }} }},
]
)",
                                               GetParam())));
}

INSTANTIATE_TEST_SUITE_P(Of, BehindALastingQueue,
                         testing::Values(R"(do = "flood", pps = 3000)", R"(do = "bulk", direction = "down")"),
                         [](const auto& each) { return each.index == 0 ? "AFullBuffer" : "ADownload"; });

class BehindAStillQueue : public testing::TestWithParam<std::tuple<int, std::string>> {};

// These lines are so fast that the receiver's window holds a transfer back before the buffer does. Its queue,
// of 290, 130 or 90 ms, then never moves.
TEST_P(BehindAStillQueue, NoSourceOrViewerMakesAFrameLate) {
  const auto& [mbps, direction] = GetParam();
  expect_nothing_late(try_scenario(fmt::format(R"(
duration_s = 40
warmup_s = 8
network = {{ regions = ["a", "b"], rtt_ms = [[4, 30], [30, 4]], loss = 0.02, jitter_ms = 2 }}
group = [
  {{ name = "quiet", count = 4, up_kbps = 20000, down_kbps = 50000, access_ms = 2, nat = "none" }},
  {{ name = "busy", count = 2, up_kbps = {0}000, down_kbps = {0}000, cap = "none", access_ms = 2, nat = "cone", buffer_ms = 500, start_s = [3, 5] }},
]
camera = [{{ who = {{ group = "quiet", count = 1 }} }}, {{ who = {{ group = "busy", count = 1 }} }}]
event = [{{ at_s = 0, for_s = 36, do = "bulk", direction = "{1}", who = {{ group = "busy" }} }}]
)",
                                               mbps, direction)));
}

INSTANTIATE_TEST_SUITE_P(Of, BehindAStillQueue,
                         testing::Combine(testing::Values(150, 300, 400), testing::Values("up", "down")),
                         [](const auto& each) {
                           return fmt::format("{}Mbit_{}", std::get<0>(each.param), std::get<1>(each.param));
                         });

// One of the viewers has nobody near it.
Trial lone_viewer(int rtt_ms, int warmup_s, std::string_view events) {
  return try_scenario(fmt::format(R"(
duration_s = 40
warmup_s = {1}
network = {{ regions = ["a", "b"], rtt_ms = [[4, {0}], [{0}, 4]], loss = 0, jitter_ms = 2 }}
group = [
  {{ name = "near", count = 3, regions = {{ a = 1 }}, up_kbps = 20000, down_kbps = 50000, access_ms = 4, nat = "none" }},
  {{ name = "far", count = 1, regions = {{ b = 1 }}, up_kbps = 10000, down_kbps = 50000, access_ms = 4, nat = "cone", buffer_ms = 50, start_s = 3 }},
]
camera = [{{ who = {{ group = "near", count = 1 }} }}]
{2}
)",
                                  rtt_ms, warmup_s, events));
}

TEST(StandingQueues, ALongIdlePathIsBelievedWithinSeconds) {
  const Trial trial = lone_viewer(140, 13, "");
  expect_nothing_late(trial);
  EXPECT_EQ(trial.figures["served_pairs"], 1);
}

// Promise 3 does not cover a path of 108 ms, but there is time for its frames.
TEST(StandingQueues, SoIsOneOfMoreThanTheDeadlineThereAndBack) {
  const Trial trial = lone_viewer(200, 14, "");
  expect_nothing_late(trial);
  EXPECT_EQ(trial.figures["served_pairs"], 1);
}

// Its rise under the load was only a millisecond, but it was so every time.
TEST(StandingQueues, ASmallRiseThatIsBeyondDoubtIsNoPass) {
  expect_nothing_late(try_scenario(draw_queue_scenario(7100034)));
}

// The download made the line seem short, and so the load that followed an overrun was far too light.
TEST(StandingQueues, NorIsALoadThatWasFittedToAWrongEstimate) {
  expect_nothing_late(try_scenario(draw_late_queue_scenario(7200063)));
}

// The viewers' first links are timed just before their downloads begin, whose queues then keep still.
TEST(StandingQueues, NorIsALoadThatIsShorterThanTheQueue) {
  for (const int seed : {1, 5, 6}) {
    expect_nothing_late(try_scenario(fmt::format(R"(
seed = {}
duration_s = 22
warmup_s = 8
network = {{ regions = ["a"], rtt_ms = [[10]], loss = 0.02, jitter_ms = 5 }}
group = [
  {{ name = "home", count = 6, up_kbps = 50000, down_kbps = 300000, access_ms = 2, nat = "none" }},
  {{ name = "viewer", count = 8, up_kbps = 50000, down_kbps = 300000, cap = [1000, 10000], access_ms = 2, buffer_ms = 500, start_s = [3, 3.1], stall_ms = [0, 70], stall_every_s = 5, hiccup_ms = [0, 15], clock_offset_ms = [-3600000, 3600000] }},
]
camera = [{{ who = {{ group = "home", count = 2 }} }}]
event = [{{ at_s = 3.63, do = "bulk", direction = "down", who = {{ group = "viewer" }} }}]
)",
                                                 seed)));
  }
}

// One viewer's first round trip came just before its download, and its probes never tell under the jitter.
TEST(StandingQueues, NorIsALineThatNoProbeCouldTest) {
  expect_nothing_late(try_scenario(draw_scenario(520509, true)));
}

// So many of the four who can put up a load make every probe pass.
Trial with_liars(int liars, int buffer_ms) {
  return try_scenario(fmt::format(R"(
seed = {}
duration_s = 22
warmup_s = 8
network = {{ regions = ["a"], rtt_ms = [[10]], loss = 0.01, jitter_ms = 2 }}
group = [
  {{ name = "home", count = {}, up_kbps = 20000, down_kbps = 50000, access_ms = 2, nat = "none" }},
  {{ name = "liar", count = {}, up_kbps = 100000, down_kbps = 100000, access_ms = 2, nat = "none", watch = 0 }},
  {{ name = "viewer", count = 3, up_kbps = 2000, down_kbps = 100000, access_ms = 2, buffer_ms = {}, start_s = [3, 8], wall_error_ms = [-3600000, 3600000] }},
]
camera = [{{ who = {{ group = "home", count = 1 }} }}]
event = [
  {{ at_s = 0, do = "bulk", direction = "down", who = {{ group = "viewer" }} }},
  {{ at_s = 2, do = "cheat", how = "flatter", who = {{ group = "liar" }} }},
]
)",
                                  3, 4 - liars, liars, buffer_ms));
}

TEST(StandingQueues, NorIsTheWordOfOnePeer) {
  for (const int buffer_ms : {60, 200}) expect_nothing_late(with_liars(1, buffer_ms));
}

// It is open: see journal/bug-gates-left-open.md.
TEST(StandingQueues, DISABLED_NorIsTheWordOfSeveralLiars) {
  for (const int buffer_ms : {60, 200}) expect_nothing_late(with_liars(3, buffer_ms));
}

// Each has a floor of 70 to 80 ms, and so no time for half of its round trip. Its media leave no floor level,
// and the probe's own load makes it lose as a full buffer does.
TEST(StandingQueues, AreNotChargedToASlowDownlinkThatWasFoundFree) {
  const Trial trial = try_scenario(R"(
duration_s = 25
warmup_s = 10
network = { regions = ["a"], rtt_ms = [[2]], loss = 0, jitter_ms = 2 }
group = [
  { name = "cable", count = 8, up_kbps = 25000, down_kbps = 100000, access_ms = 5, nat = "none" },
  { name = "poor", count = 8, up_kbps = 500, down_kbps = [2800, 3800], access_ms = [54, 58], nat = "cone" },
]
camera = [{ who = { group = "cable", count = 1 } }]
)");
  expect_nothing_late(trial);
  EXPECT_EQ(trial.figures["served_pairs"], 1);
}

// The full load raises such a line's delay too, so the next is fitted to it, and must fail.
TEST(StandingQueues, MakeNothingLateOnASlowDownlink) {
  expect_nothing_late(try_scenario(R"(
duration_s = 25
warmup_s = 6
network = { regions = ["a"], rtt_ms = [[2]], loss = 0, jitter_ms = 2 }
group = [
  { name = "cable", count = 6, up_kbps = 90000, down_kbps = 100000, access_ms = 2, nat = "none" },
  { name = "slow", count = 10, up_kbps = 1000, down_kbps = [2800, 38000], access_ms = 5, buffer_ms = [60, 400], wall_error_ms = [-3600000, 3600000] },
]
camera = [{ who = { group = "cable", count = 1 } }]
event = [{ at_s = 0, do = "bulk", direction = "down", who = { group = "slow" } }]
)"));
}

// Nine cameras take most of each line, and leave about as much as a lighter load would need.
Trial crowded_downlinks(std::string_view viewers, std::string_view events) {
  return try_scenario(fmt::format(R"(
duration_s = 24
warmup_s = 13
network = {{ regions = ["a"], rtt_ms = [[2]], loss = 0, jitter_ms = 2 }}
group = [
  {{ name = "cable", count = 9, up_kbps = 50000, down_kbps = 100000, access_ms = 2, nat = "none", watch = 0 }},
  {{ name = "slow", count = 10, up_kbps = 2000, down_kbps = [6500, 8500], nat = "cone", start_s = [6, 7], {} }},
]
camera = [{{ who = {{ group = "cable", count = 9 }}, trace = "mixed", talking = 4 }}]
{}
)",
                                  viewers, events));
}

TEST(StandingQueues, NorToADownlinkThatTheCallCrowds) {
  const Trial trial = crowded_downlinks("access_ms = [66, 70]", "");
  expect_nothing_late(trial);
  EXPECT_GE(trial.figures["on_time"], 0.99);
}

TEST(StandingQueues, MakeNothingLateOnSuchADownlink) {
  expect_nothing_late(crowded_downlinks(
      "access_ms = 5, buffer_ms = [60, 400], wall_error_ms = [-3600000, 3600000]",
      R"(event = [{ at_s = 0, do = "bulk", direction = "down", who = { group = "slow" } }])"));
}

// Only two can put up a load, and everybody wants one at once.
TEST(StandingQueues, NorToThoseWhoWaitForTheirProbe) {
  const Trial trial = try_scenario(R"(
duration_s = 16
warmup_s = 10
network = { regions = ["a"], rtt_ms = [[2]], loss = 0, jitter_ms = 2 }
group = [
  { name = "fibre", count = 2, up_kbps = 100000, down_kbps = 100000, access_ms = 2, nat = "none" },
  { name = "mobile", count = 30, up_kbps = 2000, down_kbps = 40000, access_ms = 70, nat = "cone" },
]
camera = [{ who = { group = "fibre", count = 1 } }]
)");
  expect_nothing_late(trial);
  EXPECT_EQ(trial.figures["served_pairs"], 1);
}

TEST(StandingQueues, AViewerWhoUploadsAllThroughTheCallStillWatches) {
  const Trial trial =
      lone_viewer(40, 8, R"(event = [{ at_s = 0, do = "bulk", direction = "up", who = { group = "far" } }])");
  expect_nothing_late(trial);
  EXPECT_EQ(trial.figures["served_pairs"], 1);
}

// Round trips are longer than the deadline, so no frame has time for the proof.
Trial behind_transfers_the_other_way(int scored_from_s, std::string_view more_events) {
  return try_scenario(fmt::format(R"(
duration_s = {}
warmup_s = {}
network = {{ regions = ["a"], rtt_ms = [[60]], loss = 0, jitter_ms = 2 }}
group = [
  {{ name = "quiet", count = 4, up_kbps = 50000, down_kbps = 100000, access_ms = 2, nat = "none" }},
  {{ name = "source", count = 1, up_kbps = 30000, down_kbps = 50000, access_ms = 2, wall_error_ms = [-3600000, 3600000], watch = 0 }},
  {{ name = "viewer", count = 2, up_kbps = 20000, down_kbps = 50000, access_ms = 2, buffer_ms = 30, wall_error_ms = [-3600000, 3600000] }},
]
camera = [{{ who = {{ group = "source" }} }}]
event = [
  {{ at_s = 0, do = "bulk", direction = "down", who = {{ group = "source" }} }},
  {}
]
)",
                                  scored_from_s + 25, scored_from_s, more_events));
}

TEST(StandingQueues, OnTheWayBackCostNoFrames) {
  const Trial trial = behind_transfers_the_other_way(15, "");
  expect_nothing_late(trial);
  EXPECT_EQ(trial.figures["served_pairs"], 1);
}

TEST(StandingQueues, NorDoTwoOnceTheLinesHaveBeenProbed) {
  const Trial trial = behind_transfers_the_other_way(
      40, R"({ at_s = 0, do = "bulk", direction = "up", who = { group = "viewer" } },)");
  expect_nothing_late(trial);
  EXPECT_EQ(trial.figures["served_pairs"], 1);
}

TEST(StandingQueues, MakeNothingLateWhenAFloodKeepsTheWayInFull) {
  for (const uint64_t seed : {6200028, 6200057}) {
    SCOPED_TRACE(fmt::format("chaos --late-queues --seed {}", seed));
    expect_nothing_late(try_scenario(draw_late_queue_scenario(seed)));
  }
}

TEST(StandingQueues, MakeNothingLateWhenTheClearWayFillsToo) {
  expect_nothing_late(behind_transfers_the_other_way(15, R"(
  { at_s = 0, do = "bulk", direction = "up", who = { group = "viewer" } },
  { at_s = 16, do = "bulk", direction = "down", who = { group = "viewer" }, for_s = 18 },
  { at_s = 22, do = "bulk", direction = "up", who = { group = "source" }, for_s = 15 },)"));
}

TEST(StillQueues, OfOneLengthAtMostMembersMakeNothingLate) {
  const Trial trial = try_scenario(R"(
duration_s = 90
warmup_s = 10
network = { regions = ["a"], rtt_ms = [[10]], loss = 0.02, jitter_ms = 2 }
group = [
  { name = "home", count = 1, up_kbps = 300000, down_kbps = 300000, access_ms = 2, clock_offset_ms = [-2000, 2000], stall_ms = 120, stall_every_s = 2 },
  { name = "busy", count = 5, up_kbps = 300000, down_kbps = 300000, access_ms = 2, buffer_ms = 500, clock_offset_ms = [-2000, 2000] },
]
camera = [{ who = { group = "home" }, talking = 1 }, { who = { group = "busy", count = 2 } }]
event = [{ at_s = 15, do = "bulk", direction = "down", who = { group = "busy" } }]
)");
  EXPECT_FALSE(trial.wrong_or_late);
  EXPECT_FALSE(trial.could_be_late()) << trial.margin->where;
}

TEST(StillQueues, OnAGuestsUplinkMakeNothingLate) {
  const Trial trial = try_scenario(R"(
duration_s = 40
warmup_s = 10
network = { regions = ["a", "b"], rtt_ms = [[4, 20], [20, 4]], loss = 0.02, jitter_ms = 2 }
group = [
  { name = "home", count = 10, up_kbps = 20000, down_kbps = 100000, access_ms = [2, 6], stall_ms = 120, stall_every_s = 2 },
  { name = "g", count = 2, up_kbps = 600000, down_kbps = 500000, access_ms = 2, buffer_ms = 500, guest = true, start_s = 6, clock_offset_ms = 1500 },
]
camera = [{ who = { group = "g" }, talking = 1 }]
event = [{ at_s = 0, do = "bulk", direction = "up", who = { group = "g" } }]
)");
  EXPECT_FALSE(trial.wrong_or_late);
}

}  // namespace
}  // namespace tidemesh::lab
