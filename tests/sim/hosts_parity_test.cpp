// What a member is sent in case of loss, on behalf of its guests.

#include <gtest/gtest.h>

#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

// A frame reaches a host at about 20 ms, a request takes 20 more, and the way to a guest 45.
TEST(HostsOfMobileGuests, TakeFewSparesWhileTheyHaveTimeToAsk) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 25
warmup_s = 15
network = { regions = ["town"], rtt_ms = [[4]], loss = 0.02, jitter_ms = 2 }
group = [
  { name = "home", count = 16, up_kbps = 20000, down_kbps = 100000, access_ms = 3 },
  { name = "guest", count = 32, up_kbps = 5000, down_kbps = 30000, access_ms = 22, guest = true },
]
camera = [{ who = { group = "home", count = 3 } }]
)")
                                .value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  const Verdict verdict = judge(record, 1);
  EXPECT_LT(verdict.figures["useless_share"].value(), 0.15);
  EXPECT_GT(verdict.figures["on_time"].value(), 0.995);
}

}  // namespace
}  // namespace tidemesh::lab
