// The design in which gateways pack their streams into flows, beside the one in use.

#include <gtest/gtest.h>

#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

// Its three gateways have four cameras each, and upload for about half of their viewers.
constexpr std::string_view kCall = R"(
duration_s = 14
warmup_s = 11
network = { regions = ["field", "town"], rtt_ms = [[4, 40], [40, 4]], loss = 0.02, jitter_ms = 2 }
group = [
  { name = "camera", count = 12, regions = { field = 1 }, up_kbps = 3000, down_kbps = 100000, access_ms = 4, watch = 0 },
  { name = "office", count = 3, regions = { town = 1 }, up_kbps = 50000, down_kbps = 300000, access_ms = 1 },
  { name = "home", count = 27, regions = { town = 1 }, up_kbps = 10000, down_kbps = 100000, access_ms = 7 },
]
camera = [{ who = { group = "camera" } }]
)";

struct Played {
  Verdict verdict;
  uint64_t datagrams = 0;  // after the warm-up
};

Played play(bool flows, std::string_view events = "") {
  const Scenario scenario = parse_scenario(std::string{kCall} + std::string{events}).value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {.tuning = {.flows = flows}});
  Played played{judge(record, 1)};
  for (const PeerLog& log : record.peers) {
    const auto warm = std::ranges::lower_bound(log.counters, scenario.warmup, {}, &CounterSample::at);
    if (warm != log.counters.end())
      played.datagrams += log.counters.back().counters.datagrams_sent - warm->counters.datagrams_sent;
  }
  return played;
}

TEST(Flows, ServeACallWithFewerDatagrams) {
  const Played spread = play(false), packed = play(true);
  EXPECT_LT(static_cast<double>(packed.datagrams), 0.95 * static_cast<double>(spread.datagrams));
  EXPECT_GT(packed.verdict.figures["on_time"].value(), 0.998);
  EXPECT_EQ(packed.verdict.figures["wrong_frames"].value(), 0);
}

TEST(Flows, OutliveAQuarterOfTheirRelays) {
  const Played played =
      play(true, R"(event = [{ at_s = 11.5, do = "crash", who = { group = "home", count = 7 } }])");
  EXPECT_GT(played.verdict.figures["on_time"].value(), 0.995);
}

}  // namespace
}  // namespace tidemesh::lab
