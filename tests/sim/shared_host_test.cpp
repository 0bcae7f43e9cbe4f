#include "sim/shared_host.h"

#include <gtest/gtest.h>

#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

// Twelve peers and three cameras. `more` is put at the top of the file.
Scenario call_with(std::string_view more) {
  return parse_scenario(fmt::format(R"(
    duration_s = 12
    warmup_s = 8
    network = {{ regions = ["east", "west"], rtt_ms = [[4, 40], [40, 4]], jitter_ms = 2 }}
    group = [{{ name = "home", count = 8, up_kbps = 20000, down_kbps = 50000, access_ms = [1, 8] }},
             {{ name = "office", count = 4, site = 2, up_kbps = 20000, down_kbps = 50000, access_ms = 2 }}]
    camera = [{{ who = {{ count = 3 }} }}]
    {})",
                                    more))
      .value();
}

Record play(std::string_view more, unsigned threads = 1) {
  const Scenario scenario = call_with(more);
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {.threads = threads});
  return record;
}

TEST(SharedHost, DatagramsWaitTheirTurnUntilTheQueueIsFull) {
  const Scenario scenario = call_with("hosts = { count = 1, pps = 1000 }");
  SharedHost host{scenario};
  for (int i = 1; i <= 101; ++i) EXPECT_EQ(host.forward(1s), 1s + i * 1ms);
  EXPECT_FALSE(host.forward(1s));
  EXPECT_EQ(host.forward(2s), 2001ms);

  const HostSecond second = host.log("").seconds[1];
  EXPECT_EQ(second.datagrams, 101);
  EXPECT_EQ(second.late, 91);
  EXPECT_EQ(second.dropped, 1);
}

TEST(SharedHost, OneNodesWorkDelaysTheNextAndASlowHostTakesLonger) {
  const Scenario scenario = call_with("hosts = { count = 1, cores = 2 }");
  SharedHost host{scenario};
  EXPECT_EQ(host.compute(1s, 10ms), 1005ms);
  EXPECT_EQ(host.compute(1s, 10ms), 1010ms);
  host.set_speed(0, 0.5);
  host.set_speed(1, 1);
  EXPECT_EQ(host.compute(2s, 10ms), 2010ms);
  host.set_speed(0, 1);
  EXPECT_EQ(host.compute(3s, 10ms), 3005ms);
}

TEST(SharedHost, AmpleHostsCostNoFrames) {
  EXPECT_EQ(judge(play("hosts = { count = 3, pps = 1e6, cores = 8 }"), 1).figures["on_time"], 1);
}

TEST(SharedHost, AShockHitsOnlyItsHostsAndOnlyWhileItLasts) {
  const Record record = play(R"(hosts = { count = 2, pps = 50000 }
    event = [{ at_s = 9, do = "slow", who = { count = 1 }, speed = 0.01, for_s = 1 }])");
  const auto late_hosts = [&](size_t second) {
    return std::ranges::count_if(record.hosts,
                                 [&](const HostLog& host) { return host.seconds[second].late > 0; });
  };
  EXPECT_EQ(late_hosts(8), 0);
  EXPECT_EQ(late_hosts(9), 1);
  EXPECT_EQ(late_hosts(11), 0);
  EXPECT_LT(judge(record, 1).figures["on_time"], 0.95);
}

TEST(SharedHost, LaggardsStallForTheirShareOfTheTimeAndNoLongerThanTold) {
  Scenario scenario = call_with(
      "hosts = { count = 6, laggards = { count = 2, stall_ms = 40, stalled = [0.1, 0.5], from_s = 20 } }");
  scenario.duration = 220s;
  std::vector<double> shares;
  for (const auto& [host, laggard] : draw_laggards(scenario)) {
    EXPECT_GE(laggard.stalls.front().from, 20s);
    Duration stalled{};
    for (const Span& stall : laggard.stalls) {
      EXPECT_LE(stall.to - stall.from, 40ms);
      stalled += stall.to - stall.from;
    }
    shares.push_back(to_seconds(stalled) / 200);
  }
  std::ranges::sort(shares);
  ASSERT_EQ(shares.size(), 2);
  EXPECT_NEAR(shares[0], 0.1, 0.01);
  EXPECT_NEAR(shares[1], 0.5, 0.02);
}

TEST(SharedHost, AStallHoldsTurnsOrDatagramsAsTheScenarioSays) {
  for (const std::string_view holds : {"both", "processor", "network"}) {
    const Scenario scenario =
        call_with(fmt::format("hosts = {{ count = 1, laggards = {{ count = 1, holds = '{}' }} }}", holds));
    SharedHost host{scenario};
    host.make_laggard({.stalls = {{1s, 1030ms}}});
    EXPECT_EQ(host.turn_at(1010ms), holds == "network" ? 1010ms : 1030ms) << holds;
    EXPECT_EQ(host.forward(1010ms), holds == "processor" ? 1010ms : 1030ms) << holds;
    EXPECT_EQ(host.turn_at(1040ms), 1040ms) << holds;
    EXPECT_EQ(host.forward(1040ms), 1040ms) << holds;
  }
}

TEST(SharedHost, ARecordNamesThePeersOnLaggards) {
  const Record record =
      play("hosts = { count = 12, laggards = { count = 2, stall_ms = 400, stalled = 0.5, from_s = 6 } }");
  ASSERT_FALSE(record.on_laggards.empty());
  std::vector<size_t> on_sound_hosts;
  size_t most_on_laggard = 0;
  for (PeerIndex peer = 0; peer < record.peers.size(); ++peer) {
    const size_t played = record.peers[peer].played.size();
    if (std::ranges::binary_search(record.on_laggards, peer)) {
      most_on_laggard = std::max(most_on_laggard, played);
    } else {
      on_sound_hosts.push_back(played);
    }
  }
  EXPECT_LT(most_on_laggard, std::ranges::max(on_sound_hosts) * 9 / 10);
}

TEST(SharedHost, ARunIsTheSameOnAnyNumberOfThreads) {
  constexpr std::string_view kTight = R"(hosts = { count = 3, pps = 4000, cores = 0.1 }
    event = [{ at_s = 9, do = "slow", speed = 0.5, for_s = 1 }])";
  EXPECT_TRUE(std::ranges::equal(play(kTight, 1).peers, play(kTight, 3).peers, {}, &PeerLog::played,
                                 &PeerLog::played));
}

}  // namespace
}  // namespace tidemesh::lab
