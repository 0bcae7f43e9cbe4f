#include <gmock/gmock.h>

#include "judge/judge.h"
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

// Each of `parts` is a group's name, and a line more for that group.
using Parts = std::map<std::string, std::string>;

Result<Scenario> scenario_of(const Parts& parts, std::string_view more = "") {
  std::string text = std::string{kShortHost}.append(more);
  for (const auto& [group, line] : parts) text.insert(text.find("name = \"" + group), line + "\n");
  return parse_scenario(text);
}

Figures play_out(const Scenario& scenario) {
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  const Figures figures = judge(record, 1).figures;
  for (const char* breach : {"wrong_frames", "misordered_frames", "late_frames", "cap_breaches"})
    EXPECT_EQ(figures[breach], 0) << breach;
  return figures;
}

Figures play(const Parts& parts, std::string_view more = "") {
  return play_out(scenario_of(parts, more).value());
}

TEST(SimulatedPods, AreNeededByAHostThatCouldFeedHalfOfItsGuests) {
  const Figures figures =
      play({{"laptop", "consent = 0"}, {"odd", "pod = 'none'"}, {"walled", "consent = 0"}});
  EXPECT_LT(figures["served_pairs"], 0.6);
  EXPECT_EQ(figures["eligible_share"], 0);
}

TEST(SimulatedPods, ServeEveryGuestOfSuchAHostAndCountAsUpload) {
  const Figures figures = play({{"odd", "pod = 'receives'"}});
  EXPECT_EQ(figures["served_pairs"], 1);
  EXPECT_EQ(figures["eligible_share"], 1);
  EXPECT_GE(figures["speech_on_time"], 0.998);
}

// With no speech to measure them by, a host that could not feed all directly once sent nothing to anybody.
TEST(SimulatedPods, ServeASilentCameraThatHasNoThumbnail) {
  Scenario scenario = scenario_of({}).value();
  scenario.cameras[0].talking = 0;
  EXPECT_GE(play_out(scenario)["on_time"], 0.98);
}

TEST(SimulatedPods, LoseNothingToRelaysThatForgeOrSwallow) {
  for (const char* part : {"pod = 'forges'", "pod = 'swallows'"})
    EXPECT_GE(play({{"odd", part}, {"walled", "pod = 'none'"}})["on_time"], 0.998) << part;
}

// A page offers 4.5 Mbit/s on any line. Taken at their word, these relays cost everybody a tenth of their
// frames.
TEST(SimulatedPods, AskNoMoreOfThinLinesThanTheyCarry) {
  Scenario scenario = scenario_of({{"walled", "pod = 'none'"}}).value();
  scenario.groups[1].count = 10;
  scenario.groups[1].up_kbps = scenario.groups[2].up_kbps = {1500, 1500};
  EXPECT_GE(play_out(scenario)["on_time"], 0.98);
}

TEST(SimulatedPods, AllowForJitterOnEveryLastMile) {
  EXPECT_GE(play({{"laptop", "jitter_ms = 6"}, {"walled", "pod = 'none'"}})["on_time"], 0.98);
}

Figures kill_tabs(int count) {
  return play({{"walled", "pod = 'none'"}},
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
  EXPECT_THAT(scenario_of({{"host", "pod = 'relays'"}}).error().message, HasSubstr("only for guests"));
  EXPECT_THAT(scenario_of({{"laptop", "pod = 'yes'"}}).error().message, HasSubstr("swallows"));
}

TEST(SimulatedPods, NeverHaveAPhoneRelayUnlessTheScenarioSaysSo) {
  const auto part_of = [](const std::string& name) {
    return scenario_of({}, "[[group]]\ncount = 1\nguest = true\nup_kbps = 9000\ndown_kbps = 9000\nname = '" +
                               name + "'")
        .value()
        .groups.back()
        .pod;
  };
  EXPECT_EQ(part_of("phone-late"), PodPart::receives);
  EXPECT_EQ(part_of("cellular"), PodPart::receives);
  EXPECT_EQ(part_of("agency"), PodPart::relays);
}

}  // namespace
}  // namespace tidemesh::lab
