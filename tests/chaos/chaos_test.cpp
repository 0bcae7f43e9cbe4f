#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

#include "chaos/draw.h"
#include "chaos/trial.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

TEST(Chaos, SeedsDrawValidScenariosOfEverySizeWithEveryFault) {
  std::set<size_t> sizes, faults;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    const std::string text = draw_scenario(seed);
    ASSERT_EQ(text, draw_scenario(seed));
    const Scenario scenario = parse_scenario(text).value();
    const Cast cast = draw_cast(scenario).value();
    sizes.insert(cast.peers.size());
    for (const ScenarioEvent& event : scenario.events) faults.insert(event.action.index());
    for (const PeerSpec& peer : cast.peers) ASSERT_LE(peer.link.asymmetry, 10ms);
  }
  EXPECT_EQ(*sizes.begin(), 2u);
  EXPECT_GT(*sizes.rbegin(), 100u);
  // Transfers are drawn only for real lines, shocks only for shared hosts, and cheats never.
  EXPECT_TRUE(faults.insert(Action{Bulk{}}.index()).second);
  EXPECT_TRUE(faults.insert(Action{Slow{}}.index()).second);
  EXPECT_TRUE(faults.insert(Action{TurnCheat{}}.index()).second);
  EXPECT_EQ(faults.size(), std::variant_size_v<Action>);
}

TEST(Chaos, ClumpsLeaveTheMeetingAsItWas) {
  size_t clumped = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const Cast plain = parse_scenario(draw_scenario(seed)).and_then(draw_cast).value();
    const Cast cast = parse_scenario(add_clumps(draw_scenario(seed), seed)).and_then(draw_cast).value();
    EXPECT_TRUE(std::ranges::equal(plain.peers, cast.peers, {}, &PeerSpec::start, &PeerSpec::start));
    EXPECT_TRUE(std::ranges::equal(plain.cameras, cast.cameras, {}, &Camera::peer, &Camera::peer));
    clumped += std::ranges::any_of(cast.peers, [](const PeerSpec& peer) { return peer.clump > 0s; });
  }
  EXPECT_GE(clumped, 10);
}

TEST(Chaos, SharedHostsAreSizedToTheMeetingsHealthyLoad) {
  constexpr std::string_view kMeeting = R"(
duration_s = 16
warmup_s = 10
group = [{ name = "all", count = 6, up_kbps = 50000, down_kbps = 100000, access_ms = 2 }]
camera = [{ max_kbps = 1500 }]
network = { regions = ["a"], rtt_ms = [[4]] }
)";
  Scenario scenario = parse_scenario(put_on_shared_hosts(kMeeting, 2)).value();
  const HostsSpec limits = scenario.hosts.value();
  scenario.hosts = {.count = limits.count};
  scenario.events.clear();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  const HostSecond second = record.hosts.front().seconds[12];
  const double share = limits.pps ? static_cast<double>(second.datagrams) / *limits.pps
                                  : second.busy_cores / limits.cores.value();
  EXPECT_GT(share, 0.45);
  EXPECT_LT(share, 0.8);
}

Duration margin_with(std::string_view asymmetry_ms) {
  return try_scenario(fmt::format(R"(
duration_s = 12
warmup_s = 8
group = [{{ name = "from", count = 1, up_kbps = 20000, down_kbps = 100000, access_ms = 10, asymmetry_ms = {} }},
         {{ name = "to", count = 1, up_kbps = 20000, down_kbps = 100000, access_ms = 10, clock_offset_ms = 900 }}]
camera = [{{ who = {{ group = "from" }} }}]
network = {{ regions = ["a"], rtt_ms = [[4]], loss = 0, jitter_ms = 0 }}
)",
                                  asymmetry_ms))
      .margin.value()
      .least;
}

TEST(Chaos, TheMarginIsThatOfTheMostLopsidedLastMileWhateverTheRealOne) {
  EXPECT_NEAR(to_ms(margin_with("0")), 1, 0.5);
  EXPECT_NEAR(to_ms(margin_with("10")), 1, 0.5);
}

class ChaosSeed : public testing::TestWithParam<uint64_t> {};

// These break promise 3 or 4. ./dev scoreboard plays them for that, and known.chaos-9 the second.
const std::set<uint64_t> kKnownBugs{2, 9, 25, 60335, 70109};

TEST_P(ChaosSeed, KeepsThePromises) {
  const Trial trial = try_scenario(draw_scenario(GetParam()));
  EXPECT_FALSE(trial.wrong_or_late) << testing::PrintToString(trial.broken_promises);
  EXPECT_FALSE(trial.could_be_late()) << trial.margin->where;
  if (kKnownBugs.contains(GetParam())) return;
  EXPECT_THAT(trial.broken_promises, testing::IsEmpty());
}

// The first small ones, everyday and harsh: large ones would take minutes under the sanitizers.
INSTANTIATE_TEST_SUITE_P(Small, ChaosSeed, testing::Values(2, 7, 9, 10, 13, 14, 15, 20, 23, 25, 26, 27));
// They once played frames late, or could have.
INSTANTIATE_TEST_SUITE_P(Found, ChaosSeed, testing::Values(20051, 60335, 70109, 70898, 700007));

class ClockSeed : public testing::TestWithParam<uint64_t> {};

TEST_P(ClockSeed, CouldPlayNothingLate) {
  const Trial trial = try_scenario(draw_clock_scenario(GetParam()));
  EXPECT_FALSE(trial.wrong_or_late) << testing::PrintToString(trial.broken_promises);
  EXPECT_FALSE(trial.could_be_late()) << trial.margin->where;
}

// The eight worst of the first 1,500, whose margins were from -13 to -2 ms.
INSTANTIATE_TEST_SUITE_P(Found, ClockSeed, testing::Values(417, 621, 982, 1062, 1214, 1422, 1455, 1480));
// Below zero by a fraction of a millisecond, with the second method.
INSTANTIATE_TEST_SUITE_P(FoundLater, ClockSeed, testing::Values(83, 3313));

}  // namespace
}  // namespace tidemesh::lab
