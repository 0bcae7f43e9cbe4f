#include <gtest/gtest.h>

#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

constexpr std::string_view kCall = R"(
name = "cheated"
duration_s = 14
warmup_s = 8
[network]
regions = ["east", "west"]
rtt_ms = [[4, 40], [40, 4]]
loss = 0.02
[[group]]
name = "all"
count = 16
up_kbps = 10000
down_kbps = 50000
access_ms = [1, 8]
[[camera]]
who = { count = 3 }
max_kbps = 400
min_kbps = 100
fps = 30
trace = "mixed"
talking = 1
[[event]]
at_s = 9
do = "cheat"
who = { role = "relay", pick = "busiest", count = 1 }
)";

TEST(Cheats, EachIsScoredAsIfItHadCrashedAndCausesNoWrongOrLateFrame) {
  for (const std::string& how : kWaysToCheat) {
    const Scenario scenario = parse_scenario(fmt::format("{}how = '{}'", kCall, how)).value();
    Record record{scenario, draw_cast(scenario).value()};
    simulate(record, {});

    const PeerLog& cheat = record.peers[record.faults.at(0).who.at(0)];
    EXPECT_EQ(cheat.runs.back().to, 9s) << how;
    EXPECT_LE(cheat.played.back().at, 9s) << how;
    EXPECT_EQ(cheat.offered.total({9s, 14s}), 0u) << how;
    EXPECT_FALSE(judge(record, 1).wrong_or_late) << how;
  }
}

// Every stream needs a gateway and relays, and the three busiest members turn hostile.
constexpr std::string_view kRelayedCall = R"(
name = "swallowed"
duration_s = 30
warmup_s = 9
[network]
regions = ["east", "west"]
rtt_ms = [[4, 40], [40, 4]]
loss = 0.02
jitter_ms = 2
[[group]]
name = "strong"
count = 10
up_kbps = [20000, 30000]
down_kbps = 100000
access_ms = [1, 3]
[[group]]
name = "cable"
count = 40
up_kbps = [6000, 12000]
down_kbps = 100000
access_ms = [4, 8]
nat = "cone"
[[camera]]
who = { group = "cable", count = 8 }
talking = 2
[[expect]]
from_s = 11
at_least = { served_pairs = 0.98, on_time = 0.997, speech_on_time = 0.997, rate_kbps = 390 }
[[expect]]
at_most = { freeze_ms = 600 }
[[event]]
at_s = 10
do = "cheat"
who = { group = "strong", pick = "busiest", count = 3 }
)";

TEST(Cheats, DISABLED_ThoseWhoAnswerEverythingAndDeliverNothingAreSoonLeft) {
  for (const char* how : {"swallow", "boast"}) {
    const Scenario scenario = parse_scenario(fmt::format("{}how = '{}'", kRelayedCall, how)).value();
    Record record{scenario, draw_cast(scenario).value()};
    simulate(record, {});
    const Verdict verdict = judge(record, 1);
    EXPECT_FALSE(verdict.wrong_or_late) << how;
    EXPECT_EQ(verdict.broken_promises, std::vector<std::string>{}) << how;
    EXPECT_EQ(verdict.missed_expectations, std::vector<std::string>{}) << how;
  }
}

// Viewers who stay get two thirds of their frames.
void expect_gateways_are_left(std::string_view how) {
  std::string call{kRelayedCall.substr(0, kRelayedCall.find("[[expect]]"))};
  call += "[[expect]]\nfrom_s = 16\nat_least = { on_time = 0.99, speech_on_time = 0.99 }\n";
  call += kRelayedCall.substr(kRelayedCall.find("[[event]]"));
  const Scenario scenario = parse_scenario(fmt::format("{}how = '{}'", call, how)).value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  EXPECT_EQ(judge(record, 1).missed_expectations, std::vector<std::string>{});
}

TEST(Cheats, AGatewayThatSaysItsSourcesHavePausedIsLeft) { expect_gateways_are_left("hush"); }

TEST(Cheats, SoIsOneThatLetsAFewFramesThrough) { expect_gateways_are_left("drip"); }

TEST(Cheats, SoIsOneThatKeepsBackAQuarter) { expect_gateways_are_left("skim"); }

TEST(Cheats, SoIsOneThatSaysItIsNotGettingTheStreams) { expect_gateways_are_left("deny"); }

TEST(Cheats, SoIsOneThatSkimsAndPleadsAnOverload) { expect_gateways_are_left("plead"); }

TEST(Cheats, SoIsOneThatSkimsAndSaysThatFramesReachItLate) { expect_gateways_are_left("dawdle"); }

// As soon as one that owns to having their frames.
TEST(Cheats, DISABLED_AGatewayThatSaysItsSourcesHavePausedIsSoonLeft) {
  const Scenario scenario = parse_scenario(fmt::format("{}how = 'hush'", kRelayedCall)).value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  EXPECT_EQ(judge(record, 1).missed_expectations, std::vector<std::string>{});
}

TEST(Cheats, OneWhoAsksForEverybodysStreamsStopsNobody) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 16
warmup_s = 8
network = { regions = ["near", "far"], rtt_ms = [[4, 100], [100, 4]], loss = 0.01 }
group = [{ name = "all", count = 80, up_kbps = 30000, down_kbps = 100000, access_ms = 4 }]
camera = [{ who = { count = 1 } }]
event = [{ at_s = 9, do = "cheat", how = "glut", who = { role = "relay", count = 1 } }]
expect = [{ at_least = { on_time = 0.99 } }]
)")
                                .value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  EXPECT_EQ(judge(record, 1).missed_expectations, std::vector<std::string>{});
}

}  // namespace
}  // namespace tidemesh::lab
