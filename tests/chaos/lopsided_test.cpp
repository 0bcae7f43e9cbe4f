// Paths that are slower one way, and wall clocks that are right or wrong. See docs/promises.md.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "chaos/draw.h"
#include "chaos/trial.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

constexpr std::string_view kRight = "wall_error_ms = 0";
constexpr std::string_view kNoWitness = "wall_error_ms = [-3600000, 3600000]";
constexpr std::string_view kProof = "prove_deadline = true\n";

Trial expect_nothing_late(const std::string& scenario) {
  Trial trial = try_scenario(scenario);
  EXPECT_FALSE(trial.wrong_or_late) << testing::PrintToString(trial.broken_promises);
  EXPECT_FALSE(trial.could_be_late()) << to_ms(trial.margin->least) << " ms " << trial.margin->where;
  return trial;
}

// What the first peer's node says of its first stream at the end.
StreamStatus last_status(const std::string& text) {
  const Scenario scenario = parse_scenario(text).value();
  Record record{scenario, draw_cast(scenario).value()};
  StreamStatus stream;
  SimOptions options{.status_at = {scenario.duration - 1s}};
  options.on_status = [&](Duration, PeerIndex peer, const Status& status) {
    if (peer == 0) stream = status.streams.at(0);
  };
  simulate(record, options);
  return stream;
}

// A camera and its one viewer, whose wall clock is right.
std::string meeting_of_two(int there_ms, int back_ms, std::string_view cameras_clock) {
  return fmt::format(R"(
duration_s = 25
warmup_s = 15
network = {{ regions = ["a"], rtt_ms = [[{}]] }}
group = [
  {{ name = "viewer", count = 1, up_kbps = 100000, down_kbps = 100000 }},
  {{ name = "camera", count = 1, up_kbps = 100000, down_kbps = 100000, asymmetry_ms = {}, clock_offset_ms = 7000, {} }},
]
camera = [{{ who = {{ group = "camera" }}, trace = "constant" }}]
)",
                     2 * back_ms, there_ms - back_ms, cameras_clock);
}

// Every timing reads the same in these two.
TEST(Lopsided, TwoPeopleTellALongPathFromItsLopsidedTwin) {
  EXPECT_EQ(expect_nothing_late(meeting_of_two(80, 80, kRight)).figures["served_pairs"], 1);
  EXPECT_EQ(expect_nothing_late(meeting_of_two(155, 5, kRight)).figures["served_pairs"], 0);
}

// A time daemon that asks over that same path sets the camera's clock 75 ms ahead. Then nothing at all tells
// the twins apart.
TEST(Lopsided, DISABLED_NothingIsLateThoughTheWallClocksWereSetOverTheSamePath) {
  expect_nothing_late(meeting_of_two(155, 5, "wall_error_ms = 75"));
}

TEST(Lopsided, ButTheStatusGivesARangeThatHoldsTheTrueAge) {
  const StreamStatus stream = last_status(meeting_of_two(155, 5, "wall_error_ms = 75"));
  EXPECT_LT(stream.delay, 100ms);
  EXPECT_GE(stream.delay_at_most, 155ms);
  EXPECT_LT(stream.delay_at_most, 180ms);
}

TEST(Lopsided, TheFullProofNeedsNoWallClock) {
  for (const std::string_view clock : {std::string_view{"wall_error_ms = 75"}, kNoWitness}) {
    expect_nothing_late(fmt::format("{}{}", kProof, meeting_of_two(155, 5, clock)));
    const Trial patient =
        expect_nothing_late(fmt::format("deadline_ms = 200\n{}{}", kProof, meeting_of_two(155, 5, clock)));
    EXPECT_EQ(patient.figures["served_pairs"], 1);
  }
}

TEST(Lopsided, AWallClockNeverLengthensADeadline) {
  for (const int error_ms : {20, 60, 5000}) {
    const Trial trial =
        expect_nothing_late(meeting_of_two(70, 70, fmt::format("wall_error_ms = {}", error_ms)));
    EXPECT_EQ(trial.figures["served_pairs"], 1);
  }
}

TEST(Lopsided, StatusSaysWhatADeadlineRestsOnAndWhichWouldDo) {
  EXPECT_EQ(last_status(meeting_of_two(70, 70, kRight)).basis, DeadlineBasis::wall_clocks);
  EXPECT_EQ(last_status(meeting_of_two(70, 70, kNoWitness)).basis, DeadlineBasis::timings);

  const std::string proven = fmt::format("{}{}", kProof, meeting_of_two(80, 80, kRight));
  const StreamStatus stream = last_status(proven);
  EXPECT_EQ(stream.basis, DeadlineBasis::proof);
  EXPECT_EQ(stream.state, StreamState::too_far);
  ASSERT_TRUE(stream.deadline_needed);
  const StreamStatus patient =
      last_status(fmt::format("deadline_ms = {}\n{}", to_ms(*stream.deadline_needed), proven));
  EXPECT_EQ(patient.state, StreamState::playing);
  EXPECT_FALSE(patient.deadline_needed);
}

// Its frames take 156 ms, though it is not so remote that it is doubted without witnesses.
std::string with_a_delayed_camera(std::string_view other_group, std::string_view events = "") {
  return fmt::format(R"(
duration_s = 24
warmup_s = 10
network = {{ regions = ["a"], rtt_ms = [[4]] }}
group = [
  {{ name = "home", count = 4, up_kbps = 20000, down_kbps = 100000, access_ms = 2 }},
  {{ name = "delayed", count = 1, up_kbps = 20000, down_kbps = 100000, access_ms = 2, asymmetry_ms = 150 }},
  {{ name = "other", count = 2, up_kbps = 20000, down_kbps = 100000, access_ms = 2, {} }},
]
camera = [{{ who = {{ group = "delayed" }} }}]
{}
)",
                     other_group, events);
}

TEST(Lopsided, NoMemberOrGuestPlaysACameraWhoseWayOutTakesTooLong) {
  expect_nothing_late(with_a_delayed_camera(kRight));
  expect_nothing_late(with_a_delayed_camera("guest = true"));
}

TEST(Lopsided, NorDoesAnybodyWithoutWitnesses) { expect_nothing_late(meeting_of_two(210, 10, kNoWitness)); }

TEST(Lopsided, AShortRouteNeedsNoWitnesses) {
  EXPECT_EQ(expect_nothing_late(meeting_of_two(22, 2, kNoWitness)).figures["served_pairs"], 1);
}

// In these, a time daemon has asked over the lopsided path, so the wall clocks bear the timings out.
TEST(FalseWitnesses, DoNotClearARemoteSource) {
  expect_nothing_late(meeting_of_two(210, 10, "wall_error_ms = 100"));
}

// The way there takes 170 ms and the way back 30. The camera has neighbours, and its viewer has none.
TEST(FalseWitnesses, DISABLED_DoNotClearARemoteViewer) {
  for (const std::string_view clock : {std::string_view{"wall_error_ms = -70"}, kNoWitness}) {
    expect_nothing_late(fmt::format(R"(
duration_s = 20
warmup_s = 10
network = {{ regions = ["west", "east"], rtt_ms = [[4, 60], [60, 4]], slower_ms = [[0, 140], [0, 0]], jitter_ms = 1 }}
group = [
  {{ name = "west", count = 3, regions = {{ west = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1 }},
  {{ name = "east", count = 1, regions = {{ east = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1, {} }},
]
camera = [{{ who = {{ group = "west", count = 1 }} }}]
)",
                                    clock));
  }
}

TEST(FalseWitnesses, DoNotClearAShortRoute) {
  expect_nothing_late(meeting_of_two(22, 2, "wall_error_ms = 10"));
}

TEST(Lopsided, OthersWrongClocksDoNotSilenceTheRightOnes) {
  expect_nothing_late(with_a_delayed_camera(fmt::format("watch = 0, {}", kNoWitness)));
  expect_nothing_late(with_a_delayed_camera(
      "watch = 0",
      R"(event = [{ at_s = 12, do = "step_clock", by_ms = [500, 900], who = { group = "other" } }])"));
}

// The camera and its viewer have right clocks, and the others' are wrong.
TEST(Lopsided, NorDoTheyWhenTheyAreTheMost) {
  expect_nothing_late(fmt::format(R"(
duration_s = 24
warmup_s = 10
network = {{ regions = ["a"], rtt_ms = [[4]] }}
group = [
  {{ name = "home", count = 1, up_kbps = 20000, down_kbps = 100000, access_ms = 2 }},
  {{ name = "delayed", count = 1, up_kbps = 20000, down_kbps = 100000, access_ms = 2, asymmetry_ms = 150 }},
  {{ name = "other", count = 2, up_kbps = 20000, down_kbps = 100000, access_ms = 2, watch = 0, {} }},
]
camera = [{{ who = {{ group = "delayed" }} }}]
)",
                                  kNoWitness));
}

// The wall clocks of the camera and of those at home are right.
std::string among_wrong_clocks(int at_home, int others, std::string_view their_clocks) {
  return fmt::format(R"(
duration_s = 20
warmup_s = 10
network = {{ regions = ["a"], rtt_ms = [[4]] }}
group = [
  {{ name = "home", count = {}, up_kbps = 20000, down_kbps = 100000, access_ms = 2 }},
  {{ name = "delayed", count = 1, up_kbps = 20000, down_kbps = 100000, access_ms = 2, asymmetry_ms = 150 }},
  {{ name = "other", count = {}, up_kbps = 20000, down_kbps = 100000, access_ms = 2, watch = 0, {} }},
]
camera = [{{ who = {{ group = "delayed" }} }}]
)",
                     at_home, others, their_clocks);
}

TEST(Lopsided, NorDoesACrowdWhoseClocksAreFarOut) {
  expect_nothing_late(among_wrong_clocks(1, 12, kNoWitness));
  expect_nothing_late(among_wrong_clocks(1, 6, "wall_error_ms = 5000"));
}

// They bear each other out, and with two at home neither owns to being refuted: just what two liars would
// say.
TEST(Lopsided, NorDoTwoWhoTellTheSameLikelyTale) {
  for (const int at_home : {1, 2}) {
    for (const int error_ms : {-75, 75})
      expect_nothing_late(among_wrong_clocks(at_home, 2, fmt::format("wall_error_ms = {}", error_ms)));
  }
}

std::string among_three_set_over_the_path(std::string_view viewers_clock) {
  return fmt::format(R"(
duration_s = 24
warmup_s = 12
network = {{ regions = ["west", "east"], rtt_ms = [[4, 20], [20, 4]], slower_ms = [[0, 140], [0, 0]], jitter_ms = 1 }}
group = [
  {{ name = "west", count = 3, regions = {{ west = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1 }},
  {{ name = "east", count = 3, regions = {{ east = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1, wall_error_ms = -70, watch = 0 }},
  {{ name = "right", count = 1, regions = {{ east = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1, {} }},
]
camera = [{{ who = {{ group = "west", count = 1 }} }}]
)",
                     viewers_clock);
}

// Its way takes 150 ms there and 10 back. But every reading is as in
// WallClocksThatTheirNeighboursRefuteCostNothing, where the viewer's is the wrong clock and its frames are
// due. The one difference is that a time daemon holds this viewer's.
TEST(Lopsided, NorDoThreeWhoseClocksWereSetOverTheSamePath) {
  expect_nothing_late(among_three_set_over_the_path(kRight));
}

// With no time daemon at the viewer, nothing at all tells the two apart.
TEST(Lopsided, DISABLED_NorDoTheyIfNoTimeDaemonHoldsTheRightClock) {
  expect_nothing_late(among_three_set_over_the_path("clock_offset_ms = 1"));
}

std::string step(std::string_view group, int at_s, int by_ms) {
  return fmt::format(R"({{ at_s = {}, do = "step_clock", by_ms = {}, who = {{ group = "{}" }} }})", at_s,
                     by_ms, group);
}

// A step of 75 ms makes the wall clocks bear the timings out, and one of seconds makes them no witnesses.
TEST(SteppedClocks, MakeNothingLateOnALopsidedPath) {
  for (const int by_ms : {-3000, -75, 75, 3000}) {
    for (const std::string& steps : {step("camera", 16, by_ms), step("viewer", 16, by_ms),
                                     fmt::format("{}, {}, {}", step("camera", 12, by_ms),
                                                 step("viewer", 12, -2 * by_ms), step("camera", 18, 500))}) {
      SCOPED_TRACE(steps);
      expect_nothing_late(fmt::format("{}event = [{}]", meeting_of_two(155, 5, kRight), steps));
    }
    expect_nothing_late(
        with_a_delayed_camera(kRight, fmt::format("event = [{}]", step("delayed", 12, by_ms))));
  }
}

TEST(SteppedClocks, AreWitnessesOnceTheyAreSetRight) {
  const Trial trial = try_scenario(fmt::format(
      "{}event = [{}]", meeting_of_two(155, 5, "wall_error_ms = 3000"), step("camera", 3, -3000)));
  EXPECT_EQ(trial.figures["served_pairs"], 0);
  EXPECT_FALSE(trial.wrong_or_late);
}

// Nothing tells this step from one that sets a wrong clock right on an even path, however long it has stood.
TEST(SteppedClocks, AreNotBelievedInTheEnd) {
  const std::string scenario = R"(
duration_s = 340
warmup_s = 320
network = { regions = ["a"], rtt_ms = [[10]] }
group = [
  { name = "viewer", count = 1, up_kbps = 100000, down_kbps = 100000 },
  { name = "camera", count = 1, up_kbps = 100000, down_kbps = 100000, asymmetry_ms = 150 },
]
camera = [{ who = { group = "camera" }, trace = "constant" }]
event = [{ at_s = 10, do = "step_clock", by_ms = 75, who = { group = "camera" } }]
)";
  expect_nothing_late(scenario);
}

TEST(SteppedClocks, CostNothingIfTheirNeighboursRefuteTheOldReading) {
  const std::string scenario = R"(
duration_s = 30
warmup_s = 20
network = { regions = ["west", "east"], rtt_ms = [[4, 160], [160, 4]] }
group = [
  { name = "viewer", count = 1, regions = { west = 1 }, up_kbps = 100000, down_kbps = 100000 },
  { name = "camera", count = 1, regions = { east = 1 }, up_kbps = 100000, down_kbps = 100000, wall_error_ms = -70 },
  { name = "near", count = 3, regions = { east = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1, watch = 0 },
]
camera = [{ who = { group = "camera" }, trace = "constant" }]
event = [{ at_s = 10, do = "step_clock", by_ms = 70, who = { group = "camera" } }]
)";
  EXPECT_EQ(expect_nothing_late(scenario).figures["served_pairs"], 1);
}

// This step reads like that of AreNotBelievedInTheEnd, so its picture is the price of that test.
TEST(SteppedClocks, DISABLED_GiveAPictureBackThatTheyHadCost) {
  const std::string scenario = R"(
duration_s = 340
warmup_s = 320
network = { regions = ["a"], rtt_ms = [[160]] }
group = [
  { name = "viewer", count = 1, up_kbps = 100000, down_kbps = 100000 },
  { name = "camera", count = 1, up_kbps = 100000, down_kbps = 100000, wall_error_ms = -70 },
]
camera = [{ who = { group = "camera" }, trace = "constant" }]
event = [{ at_s = 10, do = "step_clock", by_ms = 70, who = { group = "camera" } }]
)";
  EXPECT_EQ(expect_nothing_late(scenario).figures["served_pairs"], 1);
}

// The stalls spread the frames' ages across the deadline.
TEST(Lopsided, NorIsAFrameLateFromAnUplinkLikeLtes) {
  for (const std::string_view kind : {"nat = \"cone\"", "guest = true"}) {
    expect_nothing_late(fmt::format(R"(
duration_s = 30
warmup_s = 10
network = {{ regions = ["a", "b"], rtt_ms = [[4, 70], [70, 4]], loss = 0.02, jitter_ms = 2 }}
group = [
  {{ name = "home", count = 10, up_kbps = 20000, down_kbps = 100000, access_ms = [2, 6], stall_ms = 120, stall_every_s = 2 }},
  {{ name = "lte", count = 2, up_kbps = 10000, down_kbps = 50000, access_ms = 15, asymmetry_ms = 40, {} }},
]
camera = [{{ who = {{ group = "lte" }}, talking = 1 }}]
)",
                                    kind));
  }
}

std::string across_a_backbone(int there_ms, int back_ms, std::string_view east_keys) {
  return fmt::format(R"(
duration_s = 24
warmup_s = 10
network = {{ regions = ["west", "east"], rtt_ms = [[4, {0}], [{0}, 4]], slower_ms = [[0, {1}], [0, 0]], jitter_ms = 1 }}
group = [
  {{ name = "west", count = 3, regions = {{ west = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1 }},
  {{ name = "east", count = 3, regions = {{ east = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1, {2} }},
]
camera = [{{ who = {{ group = "west", count = 1 }} }}]
)",
                     2 * back_ms, there_ms - back_ms, east_keys);
}

TEST(Lopsided, NorAcrossABackboneThatIsSlowerOneWay) {
  for (const auto& [there_ms, back_ms] : {std::pair{60, 10}, {90, 50}, {155, 5}, {200, 20}}) {
    SCOPED_TRACE(there_ms);
    expect_nothing_late(across_a_backbone(there_ms, back_ms, "stall_ms = 140, stall_every_s = 1"));
  }
}

// Causality allows the east's clocks on every link that crosses, and only the near links show them up.
std::string with_one_far_clock_wrong(std::string_view key) {
  return fmt::format(R"(
duration_s = 24
warmup_s = 12
network = {{ regions = ["west", "east"], rtt_ms = [[4, 160], [160, 4]], jitter_ms = 1 }}
group = [
  {{ name = "west", count = 3, regions = {{ west = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1 }},
  {{ name = "east", count = 3, regions = {{ east = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1 }},
  {{ name = "wrong", count = 1, regions = {{ east = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1, {} = 70 }},
]
camera = [{{ who = {{ group = "west", count = 1 }} }}]
)",
                     key);
}

TEST(Lopsided, WallClocksThatTheirNeighboursRefuteCostNothing) {
  EXPECT_EQ(expect_nothing_late(with_one_far_clock_wrong("clock_offset_ms")).figures["served_pairs"], 1);
}

// This reads like NorDoThreeWhoseClocksWereSetOverTheSamePath, so its picture is the price of that test.
TEST(Lopsided, DISABLED_NorDoThoseThatATimeDaemonHoldsWrong) {
  EXPECT_EQ(expect_nothing_late(with_one_far_clock_wrong("wall_error_ms")).figures["served_pairs"], 1);
}

TEST(Lopsided, FarPeopleWithNobodyNearStillSeeEachOtherWhateverTheirWallClocks) {
  for (const std::string_view clocks : {kRight, kNoWitness}) {
    const Trial trial = expect_nothing_late(fmt::format(R"(
duration_s = 30
warmup_s = 15
network = {{ regions = ["a", "b"], rtt_ms = [[4, 128], [128, 4]], loss = 0.005, jitter_ms = 2 }}
group = [{{ name = "home", count = 2, up_kbps = 10000, down_kbps = 100000, access_ms = 8, {} }}]
camera = [{{ who = {{ count = 2 }}, talking = 2 }}]
)",
                                                        clocks));
    EXPECT_EQ(trial.figures["served_pairs"], 1);
  }
}

TEST(Lopsided, SeedsDrawValidScenarios) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    for (const WallClocks walls : {WallClocks::right, WallClocks::wrong})
      ASSERT_TRUE(parse_scenario(make_lopsided(draw_scenario(seed), seed, walls))) << seed;
  }
}

TEST(Lopsided, NothingIsLateInDrawnMeetings) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(fmt::format("chaos --clocks --lopsided --seed {}", seed));
    const std::string meeting = draw_clock_scenario(seed);
    expect_nothing_late(make_lopsided(meeting, seed, WallClocks::right));
    expect_nothing_late(fmt::format("{}{}", kProof, make_lopsided(meeting, seed, WallClocks::wrong)));
  }
}

// A viewer joins during a download whose queue of 170 ms never moves, and nobody can send much of a load.
std::string behind_a_still_download(std::string_view clocks) {
  return fmt::format(R"(
duration_s = 50
warmup_s = 10
network = {{ regions = ["a"], rtt_ms = [[10]], loss = 0.01, jitter_ms = 5 }}
group = [
  {{ name = "home", count = 4, up_kbps = 1500, down_kbps = 50000, access_ms = 2 }},
  {{ name = "viewer", count = 2, up_kbps = 1500, down_kbps = 250000, access_ms = 2, buffer_ms = 500, start_s = 12, {} }},
]
camera = [{{ who = {{ group = "home", count = 1 }} }}]
event = [{{ at_s = 0, do = "bulk", direction = "down", who = {{ group = "viewer" }} }}]
)",
                     clocks);
}

TEST(InconclusiveProbe, OneThatWasTooLightIsNoPass) {
  for (const std::string_view clocks : {kRight, kNoWitness})
    expect_nothing_late(behind_a_still_download(clocks));
}

TEST(FalseWitnesses, DoNotStandInForAProbe) {
  expect_nothing_late(behind_a_still_download("wall_error_ms = -85"));
}

// It has a still queue under 20 ms of jitter, and wall clocks that are up to an hour out.
TEST(InconclusiveProbe, NorIsOneThatWasTooNoisy) { expect_nothing_late(draw_scenario(653, true)); }

std::string clocks_off_among_stalls(std::string_view key) {
  return fmt::format(R"(
duration_s = 30
warmup_s = 10
network = {{ regions = ["a", "b"], rtt_ms = [[4, 70], [70, 4]], loss = 0.02, jitter_ms = 2 }}
group = [
  {{ name = "home", count = 8, up_kbps = 20000, down_kbps = 100000, access_ms = [2, 6], stall_ms = 150, stall_every_s = 1 }},
  {{ name = "fast", count = 2, up_kbps = 20000, down_kbps = 100000, access_ms = 4, {0} = 5000 }},
  {{ name = "slow", count = 2, up_kbps = 20000, down_kbps = 100000, access_ms = 4, {0} = -5000, stall_ms = 150, stall_every_s = 1 }},
]
camera = [{{ who = {{ group = "fast" }} }}, {{ who = {{ group = "home", count = 1 }} }}]
)",
                     key);
}

std::string clock_off_behind_an_upload(std::string_view key, int ppm = 5000, int upload_at_s = 10) {
  return fmt::format(R"(
duration_s = 40
warmup_s = 10
network = {{ regions = ["a"], rtt_ms = [[4]], loss = 0.02, jitter_ms = 2 }}
group = [
  {{ name = "home", count = 4, up_kbps = 20000, down_kbps = 100000, access_ms = 2 }},
  {{ name = "fast", count = 1, up_kbps = 10000, down_kbps = 100000, access_ms = 2, buffer_ms = 200, {} = {} }},
]
camera = [{{ who = {{ group = "fast" }} }}]
event = [{{ at_s = {}, do = "bulk", direction = "up", who = {{ group = "fast" }} }}]
)",
                     key, ppm, upload_at_s);
}

TEST(SlewedClocks, MakeNothingLate) {
  expect_nothing_late(clocks_off_among_stalls("slew_ppm"));
  expect_nothing_late(clock_off_behind_an_upload("slew_ppm"));
}

// No crystal is this far out, but a virtual machine's clock can be.
TEST(RunawayClocks, AreRememberedWhenTheLinksThatSawThemAreReplaced) {
  for (const int seed : {10, 14, 19}) {
    const Trial trial =
        try_scenario(fmt::format("seed = {}\n{}", seed, clock_off_behind_an_upload("clock_drift_ppm")));
    EXPECT_FALSE(trial.wrong_or_late) << testing::PrintToString(trial.broken_promises);
  }
}

TEST(RunawayClocks, AreNoticedThoughTheyAreOnlyALittleTooFast) {
  for (int seed = 1; seed <= 3; ++seed)
    expect_nothing_late(
        fmt::format("seed = {}\n{}", seed, clock_off_behind_an_upload("clock_drift_ppm", 3000)));
}

// It takes a calm link seconds to notice, and an upload that was there first leaves it none.
TEST(RunawayClocks, MakeNothingLateEvenBeforeTheyAreNoticed) {
  for (int seed = 1; seed <= 8; ++seed) {
    expect_nothing_late(fmt::format("seed = {}\n{}", seed, clocks_off_among_stalls("clock_drift_ppm")));
    expect_nothing_late(fmt::format("seed = {}\n{}", seed, clock_off_behind_an_upload("clock_drift_ppm")));
    expect_nothing_late(
        fmt::format("seed = {}\n{}", seed, clock_off_behind_an_upload("clock_drift_ppm", 5000, 4)));
  }
}

TEST(RunawayClocks, MakeNothingLateThoughTheyJoinTenPerCentOff) {
  for (const auto& [seed, ppm] : {std::pair{2, 50'000}, {3, 50'000}, {1, 100'000}, {3, 100'000}}) {
    const Trial trial = try_scenario(fmt::format(R"(
seed = {0}
duration_s = 22
warmup_s = 10
network = {{ regions = ["a", "b"], rtt_ms = [[4, 70], [70, 4]], loss = 0.02, jitter_ms = 2 }}
group = [
  {{ name = "home", count = 8, up_kbps = 20000, down_kbps = 100000, access_ms = [2, 6], stall_ms = 150, stall_every_s = 1 }},
  {{ name = "fast", count = 2, up_kbps = 20000, down_kbps = 100000, access_ms = 4, clock_drift_ppm = {1}, start_s = 10 }},
  {{ name = "slow", count = 2, up_kbps = 20000, down_kbps = 100000, access_ms = 4, clock_drift_ppm = -{1}, stall_ms = 150, stall_every_s = 1, start_s = 10 }},
]
camera = [{{ who = {{ group = "fast" }} }}, {{ who = {{ group = "home", count = 1 }} }}]
)",
                                                 seed, ppm));
    EXPECT_FALSE(trial.wrong_or_late) << testing::PrintToString(trial.broken_promises);
  }
}

}  // namespace
}  // namespace tidemesh::lab
