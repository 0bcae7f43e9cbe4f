#include "sim/simulation.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidemesh::lab {
namespace {

constexpr std::string_view kRoughCall = R"(
name = "rough"
duration_s = 16
warmup_s = 7
event = [
  { at_s = 8, do = "crash", who = { pick = "busiest", count = 2 }, for_s = 1, disk = "empty" },
  { at_s = 9, do = "pause", who = { count = 2 }, for_s = 1 },
  { at_s = 9, do = "flood", who = { role = "invite" }, pps = 500, for_s = 2 },
  { at_s = 10, do = "leave", who = { count = 1 }, for_s = 0.5 },
  { at_s = 11, do = "set", who = { count = 4 }, access_ms = 0, for_s = 1 },
  { at_s = 12, do = "cut", who = { region = "west" }, for_s = 1 },
  { at_s = 12, do = "bulk", who = { group = "office", count = 1 }, direction = "up", for_s = 2 },
]
[network]
regions = ["east", "west"]
rtt_ms = [[4, 40], [40, 4]]
loss = 0.02
jitter_ms = 2
duplicate = 0.01
corrupt = 0.01
[[group]]
name = "all"
count = 14
up_kbps = 20000
down_kbps = 50000
access_ms = [1, 8]
nat = "cone"
clock_offset_ms = [-2000, 2000]
clock_drift_ppm = [-50, 50]
[[group]]
name = "office"
count = 6
site = 3
up_kbps = 10000
down_kbps = 20000
access_ms = [1, 8]
nat = "cone"
cap = "none"
stall_ms = 50
stall_every_s = 1
hiccup_ms = 20
[[camera]]
who = { count = 3 }
max_kbps = 400
min_kbps = 100
fps = 30
trace = "mixed"
talking = 1
)";

Record play(uint64_t seed, unsigned threads) {
  Scenario scenario = parse_scenario(kRoughCall).value();
  scenario.seed = seed;
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {.threads = threads});
  return record;
}

bool same(const Record& a, const Record& b) {
  return a.faults == b.faults && std::ranges::equal(a.peers, b.peers, [](const PeerLog& x, const PeerLog& y) {
           return x.sent == y.sent && x.played == y.played && x.missed == y.missed &&
                  x.targets == y.targets && x.offered == y.offered;
         });
}

TEST(Simulation, ASeedReplaysToTheMicrosecondOnAnyNumberOfThreads) {
  const Record alone = play(1, 1);
  for (const PeerLog& log : alone.peers) EXPECT_FALSE(log.played.empty());
  EXPECT_TRUE(same(alone, play(1, 2)));
  EXPECT_TRUE(same(alone, play(1, 5)));
  EXPECT_FALSE(same(alone, play(2, 1)));
}

TEST(Simulation, APausedOrCrashedPeerSendsAndPlaysNothing) {
  const Record record = play(1, 1);
  for (const Fault& fault : record.faults) {
    if (fault.kind != FaultKind::pause && fault.kind != FaultKind::crash) continue;
    for (const PeerIndex peer : fault.who) {
      const PeerLog& log = record.peers[peer];
      EXPECT_EQ(log.offered.total(fault.span), 0u);
      EXPECT_TRUE(
          std::ranges::none_of(log.played, [&](const auto& frame) { return fault.span.contains(frame.at); }));
      EXPECT_GT(log.offered.total({fault.span.to, record.scenario.duration}), 0u);
    }
  }
}

TEST(Simulation, NoMemberSaysAnythingThatAnotherRefusesEvenAsItLeaves) {
  Scenario scenario = parse_scenario(R"(
    duration_s = 12
    warmup_s = 7
    event = [{ at_s = 8, do = "leave", who = { role = "relay", count = 10 } }]
    group = [{ name = "all", count = 30, up_kbps = 6000, down_kbps = 50000, access_ms = 4, nat = "cone" }]
    camera = [{ who = { count = 4 }, talking = 1 }]
    network = { regions = ["east", "west"], rtt_ms = [[4, 40], [40, 4]] }
  )")
                          .value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  for (const PeerLog& log : record.peers) EXPECT_EQ(log.counters.back().counters.bad_messages, 0u);
}

}  // namespace
}  // namespace tidemesh::lab
