#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using testing::IsEmpty;

class Played {
 public:
  explicit Played(Scenario scenario)
      : scenario_(std::move(scenario)), record_{scenario_, draw_cast(scenario_).value()} {
    simulate(record_, {});
    verdict = judge(record_, 1);
  }

  // Of all cameras' targets.
  double total_kbps(Duration at) const {
    double total = 0;
    for (const PeerLog& log : record_.peers) {
      Rate latest;
      for (const auto& target : log.targets) latest = target.at <= at ? target.rate : latest;
      total += latest.kbps();
    }
    return total;
  }

  // The share of the speech handed in during that span that the others played, eligible or not.
  double speech_played(Span span) const {
    std::set<std::pair<StreamId, FrameNumber>> spoken;
    for (const PeerLog& log : record_.peers) {
      for (const SentFrame& frame : log.sent) {
        if (track_of(frame.stream) == Track::speech && span.contains(frame.at))
          spoken.emplace(frame.stream, frame.number.value());
      }
    }
    size_t played = 0;
    for (const PeerLog& log : record_.peers) {
      for (const PlayedFrame& frame : log.played)
        played += spoken.contains({StreamId{frame.stream}, FrameNumber{frame.number}});
    }
    return static_cast<double>(played) / static_cast<double>(spoken.size() * (record_.peers.size() - 1));
  }

  Verdict verdict;

 private:
  Scenario scenario_;
  Record record_;
};

Played play_file(std::string_view name) {
  return Played{load_scenario(fmt::format("{}/scenarios/{}.toml", TIDEMESH_SOURCE_DIR, name)).value()};
}

TEST(Shortage, DISABLED_TheRateAnswersExtraLossOrASlowerRelayWithinTwoSeconds) {
  for (const std::string_view name : {"full-lossy", "full-slow-relay"}) {
    const Played call = play_file(name);
    EXPECT_LT(call.total_kbps(22s), 0.95 * call.total_kbps(20s)) << name;
  }
}

TEST(Shortage, DISABLED_SpeechGoesOnWhenThereIsNoRoomForTheCamerasEvenAtTheirFloors) {
  Scenario scenario = load_scenario(TIDEMESH_SOURCE_DIR "/scenarios/quick/no-room.toml").value();
  scenario.duration = 41s;
  scenario.expectations.clear();
  EXPECT_GE(Played{scenario}.speech_played({26s, 40s}), 0.99);
}

// Two regions on each side, and so two gateways that each want every stream from the other.
constexpr std::string_view kBridged = R"(
name = "bridged"
duration_s = 38
warmup_s = 15
[network]
regions = ["east", "west", "north-island", "south-island"]
rtt_ms = [[4, 20, 30, 30], [20, 4, 30, 30], [30, 30, 4, 20], [30, 30, 20, 4]]
loss = 0.01
[[group]]
name = "mainland"
count = 14
regions = { east = 1, west = 1 }
up_kbps = 30000
down_kbps = 100000
access_ms = [2, 6]
[[group]]
name = "island"
count = 12
regions = { north-island = 1, south-island = 1 }
up_kbps = 30000
down_kbps = 100000
access_ms = [2, 6]
[[group]]
name = "bridge"
count = 1
regions = { east = 1 }
up_kbps = 12000
down_kbps = 100000
access_ms = 2
[[camera]]
who = { group = "mainland", count = 7 }
max_kbps = 400
min_kbps = 100
fps = 30
trace = "mixed"
talking = 1
[[camera]]
who = { group = "island", count = 5 }
max_kbps = 400
min_kbps = 100
fps = 30
trace = "mixed"
talking = 1
[[event]]
at_s = 7
do = "cut"
who = { group = "mainland" }
from = { group = "island" }
[[event]]
at_s = 20
do = "set"
who = { group = "bridge" }
up_kbps = 5000
[[expect]]
from_s = 25
to_s = 38
at_least = { on_time = 0.99, speech_on_time = 0.99, fairness = 0.9 }
[[expect]]
at_most = { settle_s = 5 }
)";

TEST(Shortage, EachStreamCrossesANarrowBridgeOnceAndTheyShareIt) {
  const Played call{parse_scenario(kBridged).value()};
  EXPECT_EQ(call.total_kbps(19s), 12 * 400);
  EXPECT_GT(call.total_kbps(25s), 0.6 * 5000);
  EXPECT_THAT(call.verdict.missed_expectations, IsEmpty());
}

std::string bridged_but(std::initializer_list<std::pair<std::string_view, std::string_view>> changes) {
  std::string call{kBridged};
  for (const auto& [from, to] : changes) call.replace(call.find(from), from.size(), to);
  return call;
}

TEST(Shortage, SoTheyDoAThinBridge) {
  const Scenario scenario = parse_scenario(bridged_but({{"count = 7", "count = 4"},
                                                        {"count = 5", "count = 2"},
                                                        {"up_kbps = 12000", "up_kbps = 6000"},
                                                        {"up_kbps = 5000", "up_kbps = 2750"}}))
                                .value();
  const Played call{scenario};
  EXPECT_EQ(call.total_kbps(19s), 6 * 400);
  EXPECT_GT(call.total_kbps(25s), 0.6 * 2750);
  EXPECT_THAT(call.verdict.missed_expectations, IsEmpty());
}

TEST(Shortage, AndOneThatIsAllThatIsLeftWhilePeopleAreStillJoining) {
  const Played call{parse_scenario(bridged_but({{"at_s = 7", "at_s = 5"}})).value()};
  EXPECT_EQ(call.total_kbps(19s), 12 * 400);
  EXPECT_GT(call.total_kbps(25s), 0.6 * 5000);
  EXPECT_THAT(call.verdict.missed_expectations, IsEmpty());
}

constexpr std::string_view kBegged = R"(
name = "begged"
duration_s = 24
warmup_s = 10
[network]
regions = ["east", "west"]
rtt_ms = [[4, 40], [40, 4]]
loss = 0.02
[[group]]
name = "office"
count = 8
up_kbps = 50000
down_kbps = 200000
access_ms = [1, 3]
[[group]]
name = "cable"
count = 32
up_kbps = 10000
down_kbps = 100000
access_ms = [4, 8]
nat = "cone"
[[camera]]
who = { group = "cable", count = 10 }
max_kbps = 400
min_kbps = 100
fps = 30
trace = "mixed"
talking = 1
[[event]]
at_s = 11
do = "cheat"
how = "beg"
who = { role = "relay", pick = "busiest", count = 1 }
[[expect]]
at_least = { served_pairs = 0.99, rate_kbps = 399 }
)";

TEST(Shortage, NoOneMembersWordCutsACamera) {
  const Played call{parse_scenario(kBegged).value()};
  EXPECT_THAT(call.verdict.broken_promises, IsEmpty());
  EXPECT_THAT(call.verdict.missed_expectations, IsEmpty());
}

}  // namespace
}  // namespace tidemesh::lab
