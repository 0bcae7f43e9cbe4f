#include <gmock/gmock.h>

#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

// Both hosts fall to a fifth of their speed, which is too little even for the cameras' last step.
constexpr std::string_view kAllShortTogether = R"(
duration_s = 34
warmup_s = 9
network = { regions = ["east", "west"], rtt_ms = [[4, 60], [60, 4]], loss = 0.02, jitter_ms = 2 }
group = [{ name = "home", count = 24, up_kbps = [15000, 60000], down_kbps = 200000, access_ms = [2, 8] }]
camera = [{ who = { count = 16 }, talking = 2 }]
hosts = { count = 2, cores = 0.6 }
event = [{ at_s = 9, do = "slow", speed = 0.2, for_s = 12 }]
expect = [{ from_s = 12, to_s = 21, at_least = { speech_on_time = 0.999 } },
          { from_s = 31, at_least = { on_time = 0.99, rate_kbps = 380 } }]
)";

TEST(Overload, SpeechGoesOnWhileEveryMachineIsShortAndThePicturesAreBackWithinTenSeconds) {
  const Scenario scenario = parse_scenario(kAllShortTogether).value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  EXPECT_THAT(judge(record, 1).missed_expectations, testing::IsEmpty());
}

}  // namespace
}  // namespace tidemesh::lab
