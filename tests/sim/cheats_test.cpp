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

}  // namespace
}  // namespace tidemesh::lab
