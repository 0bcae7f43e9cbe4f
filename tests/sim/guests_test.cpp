#include <fmt/format.h>
#include <gmock/gmock.h>

#include "judge/judge.h"
#include "relay/delivery.h"
#include "route/stream_route.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using testing::IsEmpty;

constexpr std::string_view kCall = R"(
duration_s = 32
warmup_s = 15
spotlight_every_s = 10
[network]
regions = ["miami", "chicago"]
rtt_ms = [[4, 38], [38, 4]]
loss = 0.02
jitter_ms = 2
[[group]]
name = "office"
count = 4
up_kbps = {office_kbps}
down_kbps = 100000
access_ms = 2
large = 2
clock_offset_ms = [-2000, 2000]
{offices_clocks}
[[group]]
name = "cable"
count = 12
up_kbps = 20000
down_kbps = 100000
access_ms = 6
nat = "cone"
large = 2
[[group]]
name = "guest"
count = 12
guest = true
start_s = {guests_start_s}
up_kbps = 5000
down_kbps = 30000
access_ms = 6
nat = "{guests_nat}"
large = 2
clock_offset_ms = [-2000, 2000]
clock_drift_ppm = [-50, 50]
[[camera]]
who = {{ group = "cable", count = 5 }}
thumbnail_kbps = 60
talking = 1
{more}
)";

struct Call {
  // Guests behind symmetric NATs can have only the offices for hosts.
  Call(int office_kbps, std::string_view more, int guests_start_s = 0,
       std::string_view guests_nat = "symmetric", std::string_view offices_clocks = "")
      : record{[&] {
          const Scenario scenario =
              parse_scenario(fmt::format(kCall, fmt::arg("office_kbps", office_kbps), fmt::arg("more", more),
                                         fmt::arg("guests_start_s", guests_start_s),
                                         fmt::arg("guests_nat", guests_nat),
                                         fmt::arg("offices_clocks", offices_clocks)))
                  .value();
          return Record{scenario, draw_cast(scenario).value()};
        }()} {
    simulate(record, {});
    verdict = judge(record, 1);
  }

  // The longest time without a frame, after warm-up, of each guest that played any.
  std::vector<Duration> gaps() const {
    std::vector<Duration> found;
    for (PeerIndex peer = 0; peer < record.peers.size(); ++peer) {
      Duration longest{}, last = record.scenario.warmup;
      for (const PlayedFrame& frame : record.peers[peer].played) {
        if (frame.at > last) longest = std::max(longest, frame.at - std::exchange(last, frame.at));
      }
      if (record.cast.peers[peer].guest && longest > 0s)
        found.push_back(std::max(longest, record.scenario.duration - last));
    }
    return found;
  }

  void expect_exact_in_time_and_within_caps() const {
    for (const char* breach :
         {"wrong_frames", "misordered_frames", "late_frames", "unreported_misses", "cap_breaches"})
      EXPECT_EQ(verdict.figures[breach], 0) << breach;
  }

  Record record;
  Verdict verdict;
};

TEST(SimulatedGuests, SeeAndAreSeenAsMembersAre) {
  const Call call{50000, "[[camera]]\nwho = { group = 'guest', count = 1 }\nthumbnail_kbps = 60\ntalking = 1",
                  0, "cone"};
  EXPECT_THAT(call.verdict.broken_promises, IsEmpty());
  EXPECT_GE(call.verdict.figures["served_pairs"], 0.99);
  EXPECT_LE(call.verdict.figures["switch_s"].value(), 0.5);
}

// Or its trunks would seem the quickest way to everybody, and to have time for relays.
TEST(SimulatedGuests, HaveTheirFramesRoutedAsOldAsTheyReachTheirHost) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 8
warmup_s = 4
network = { regions = ["town"], rtt_ms = [[4]] }
group = [{ name = "office", count = 3, up_kbps = 50000, down_kbps = 50000 },
         { name = "guest", count = 1, up_kbps = 5000, down_kbps = 50000, access_ms = 25, guest = true }]
camera = [{ who = { group = "guest" } }]
)")
                                .value();
  Record record{scenario, draw_cast(scenario).value()};
  Duration planned{}, quoted{};
  SimOptions options;
  options.on_turn = [&](Duration, PeerIndex, Node& node, Instant) {
    const Node::Insides insides = node.insides();
    for (const Member& guest : insides.mesh.guests()) {
      const StreamRoute* route = insides.delivery.route_of(stream_of(guest.run, Track::video));
      if (route && route->own()) std::tie(planned, quoted) = std::pair{route->age, route->quote.age};
    }
  };
  simulate(record, options);
  EXPECT_GT(planned, 25ms);
  EXPECT_GT(quoted, 25ms);
}

// Until its line has been probed it allows for a whole round trip, which leaves this camera no time.
TEST(SimulatedGuests, AtAFarHostPlayAFarCameraSoonAfterTheyJoin) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 18
warmup_s = 8
network = { regions = ["home", "host", "far"], rtt_ms = [[4, 62, 220], [62, 4, 160], [220, 160, 4]] }
group = [{ name = "host", count = 3, regions = { host = 1 }, up_kbps = 90000, down_kbps = 90000, access_ms = 2 },
         { name = "far", count = 2, regions = { far = 1 }, up_kbps = 90000, down_kbps = 90000, access_ms = 2 },
         { name = "guest", count = 1, regions = { home = 1 }, up_kbps = 9000, down_kbps = 50000, guest = true, start_s = 12 }]
camera = [{ who = { group = "far", count = 1 } }]
)")
                                .value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  ASSERT_FALSE(record.peers.back().played.empty());
  EXPECT_LT(record.peers.back().played.front().at, 12s + 3300ms);
}

// The offices have room for half of them at most.
TEST(SimulatedGuests, AreHostedByMembersBehindConeNats) {
  const Call call{9000, "", 7, "cone"};
  call.expect_exact_in_time_and_within_caps();
  EXPECT_EQ(call.gaps().size(), 12);
  EXPECT_GE(call.verdict.figures["served_pairs"], 0.99);
}

TEST(SimulatedGuests, HaveAnotherHostWithinHalfASecondOfLosingTheirs) {
  const Call call{
      50000, "[[event]]\nat_s = 22\ndo = 'crash'\nwho = { group = 'office', pick = 'busiest', count = 1 }"};
  call.expect_exact_in_time_and_within_caps();
  EXPECT_EQ(call.gaps().size(), 12);
  EXPECT_GT(std::ranges::max(call.gaps()), 125ms);
  EXPECT_LT(std::ranges::max(call.gaps()), 500ms);
}

constexpr std::string_view kMiamisOfficesDie = R"(
[[event]]
at_s = 18
do = 'crash'
who = { group = 'office', region = 'miami' }
[[expect]]
from_s = 22
at_least = { served_pairs = 0.96, rate_kbps = 390 }
)";

Call mobile_cameras_lose_their_hosts(std::string_view offices_clocks) {
  return {50000, std::string{kMiamisOfficesDie} + R"(
[[group]]
name = 'mobile'
count = 2
regions = { miami = 1 }
guest = true
up_kbps = 3000
down_kbps = 30000
access_ms = 20
nat = 'symmetric'
[[camera]]
who = { group = 'mobile' }
thumbnail_kbps = 60
)",
          0, "cone", offices_clocks};
}

TEST(SimulatedGuests, OnMobileNetworksAreSeenThroughFarStandbys) {
  const Call call = mobile_cameras_lose_their_hosts("wall_error_ms = 0");
  call.expect_exact_in_time_and_within_caps();
  EXPECT_THAT(call.verdict.missed_expectations, IsEmpty());
}

TEST(SimulatedGuests, OnMobileNetworksAreNeverLateThroughStandbysWithWrongClocks) {
  mobile_cameras_lose_their_hosts("").expect_exact_in_time_and_within_caps();
}

TEST(SimulatedGuests, DISABLED_OnMobileNetworksAreSeenThroughFarStandbysWhateverTheClocks) {
  EXPECT_THAT(mobile_cameras_lose_their_hosts("").verdict.missed_expectations, IsEmpty());
}

TEST(SimulatedGuests, OpenLanesToAHostWhoseIntroducersHaveDied) {
  const Call call{50000,
                  std::string{kMiamisOfficesDie} +
                      "[[camera]]\nwho = { group = 'guest', count = 8 }\nthumbnail_kbps = 60",
                  0, "cone"};
  call.expect_exact_in_time_and_within_caps();
  EXPECT_THAT(call.verdict.missed_expectations, IsEmpty());
}

TEST(SimulatedGuests, LoseUnderHalfASecondWhenTheirOwnAddressesChange) {
  for (const char* nat : {"cone", "symmetric"}) {
    const Call call{50000, "[[event]]\nat_s = 22\ndo = 'move'\nwho = { group = 'guest' }", 0, nat};
    call.expect_exact_in_time_and_within_caps();
    EXPECT_EQ(call.gaps().size(), 12);
    EXPECT_GT(std::ranges::max(call.gaps()), 125ms);
    EXPECT_LT(std::ranges::max(call.gaps()), 500ms) << nat;
  }
}

// The island has the best hosts, and goes on reaching the guests.
TEST(SimulatedGuests, LeaveHostsThatAreCutOffAloneOrTogether) {
  for (const int hosts : {1, 2}) {
    std::string more = fmt::format(
        "[[group]]\nname = 'island'\ncount = {}\nup_kbps = 500000\ndown_kbps = 500000\naccess_ms = 1\n",
        hosts);
    for (const char* group : {"office", "cable"})
      more += fmt::format(
          "[[event]]\nat_s = 22\ndo = 'cut'\nwho = {{ group = 'island' }}\nfrom = {{ group = '{}' }}\n",
          group);
    const Call call{50000, more};
    call.expect_exact_in_time_and_within_caps();
    EXPECT_EQ(call.gaps().size(), 12);
    EXPECT_GT(std::ranges::max(call.gaps()), 400ms);
    EXPECT_LT(std::ranges::max(call.gaps()), 2s) << hosts;
  }
}

// They want 18 Mbit/s, and the offices have room for 13. Some come before the cameras, and some after.
TEST(SimulatedGuests, AllHearAndSeeTheSpeakerWhereThereIsNoRoomForEveryTile) {
  for (const int start_s : {0, 7}) {
    const Call call{5000, "", start_s};
    call.expect_exact_in_time_and_within_caps();
    EXPECT_EQ(call.gaps().size(), 12);
    for (PeerIndex peer = 0; peer < call.record.peers.size(); ++peer) {
      if (!call.record.cast.peers[peer].guest) continue;
      std::map<Track, double> per_second;
      for (const PlayedFrame& frame : call.record.peers[peer].played)
        per_second[track_of(frame.stream)] += frame.at > 15s ? 1.0 / 17 : 0;
      EXPECT_GT(per_second[Track::speech], 0.97 * 50) << start_s;
      EXPECT_GT(per_second[Track::video], 0.9 * 30) << start_s;
    }
  }
}

TEST(SimulatedGuests, ComeByTcpWhereUdpIsBlocked) {
  const Call call{50000, R"([[group]]
name = "locked"
count = 3
guest = true
udp_blocked = true
nat = "cone"
up_kbps = 10000
down_kbps = 30000
watch = 3
large = 1)"};
  call.expect_exact_in_time_and_within_caps();
  EXPECT_EQ(call.gaps().size(), 15);
  EXPECT_LT(std::ranges::max(call.gaps()), 1s);
}

}  // namespace
}  // namespace tidemesh::lab
