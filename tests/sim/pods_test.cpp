#include <gmock/gmock.h>

#include "judge/judge.h"
#include "scenario/pod_parts.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using testing::HasSubstr;

// The host's line could feed about half of its guests.
constexpr std::string_view kShortHost = R"(
duration_s = 24
warmup_s = 10
[network]
regions = ["miami"]
rtt_ms = [[4]]
loss = 0.02
jitter_ms = 2
[[group]]
name = "host"
count = 1
up_kbps = 15000
down_kbps = 100000
access_ms = 2
[[group]]
name = "laptop"
count = 24
guest = true
up_kbps = 10000
down_kbps = 50000
access_ms = 6
nat = "cone"
clock_offset_ms = [-2000, 2000]
[[group]]
name = "odd"
count = 2
guest = true
up_kbps = 10000
down_kbps = 50000
access_ms = 4
nat = "cone"
[[group]]
name = "walled"
count = 1
guest = true
up_kbps = 10000
down_kbps = 50000
access_ms = 6
nat = "symmetric"
[[camera]]
who = { group = "host", count = 1 }
min_kbps = 800
max_kbps = 800
trace = "constant"
talking = 1
)";

Record record_of(std::string_view more) {
  const Scenario scenario = parse_scenario(std::string{kShortHost}.append(more)).value();
  return {scenario, draw_cast(scenario).value()};
}

Figures play(std::initializer_list<std::string_view> parts, std::string_view more = "") {
  Record record = record_of(more);
  for (const std::string_view part : parts) EXPECT_TRUE(give_pod_parts(record.scenario, record.cast, part));
  simulate(record, {});
  const Figures figures = judge(record, 1).figures;
  for (const char* breach : {"wrong_frames", "misordered_frames", "late_frames", "cap_breaches"})
    EXPECT_EQ(figures[breach], 0) << breach;
  return figures;
}

TEST(SimulatedPods, AreNeededByAHostThatCouldFeedHalfOfItsGuests) {
  const Figures figures = play({});
  EXPECT_LT(figures["served_pairs"], 0.6);
  EXPECT_EQ(figures["eligible_share"], 0);
}

TEST(SimulatedPods, ServeEveryGuestOfSuchAHostAndCountAsUpload) {
  const Figures figures = play({"laptop,walled=relays", "odd=receives"});
  EXPECT_EQ(figures["served_pairs"], 1);
  EXPECT_EQ(figures["eligible_share"], 1);
  EXPECT_GE(figures["speech_on_time"], 0.998);
}

TEST(SimulatedPods, LoseNothingToRelaysThatForgeOrSwallow) {
  for (const std::string_view part : {"odd=forges", "odd=swallows"})
    EXPECT_GE(play({"laptop=relays", part})["on_time"], 0.998) << part;
}

Figures kill_tabs(int count) {
  return play({"laptop,odd=relays"},
              "[[event]]\nat_s = 15\ndo = 'crash'\nwho = { group = 'laptop', count = " +
                  std::to_string(count) + " }");
}

TEST(SimulatedPods, LoseNothingToATabThatIsKilled) {
  const Figures figures = kill_tabs(1);
  EXPECT_GE(figures["on_time"], 0.998);
  EXPECT_LT(figures["freeze_ms"], 170);
}

// Their repair is more than this host's line has to spare.
TEST(SimulatedPods, GoOnWithinASecondOfSeveralTabsBeingKilled) { EXPECT_LT(kill_tabs(4)["freeze_ms"], 1000); }

TEST(SimulatedPods, TakeOnlyGroupsOfGuestsAndKnownParts) {
  Record record = record_of("");
  EXPECT_THAT(give_pod_parts(record.scenario, record.cast, "host=relays").error().message,
              HasSubstr("no group of guests"));
  EXPECT_THAT(give_pod_parts(record.scenario, record.cast, "laptop").error().message,
              HasSubstr("GROUP=PART"));
}

}  // namespace
}  // namespace tidemesh::lab
