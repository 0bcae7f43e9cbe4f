#include <gmock/gmock.h>

#include "chaos/darkness.h"
#include "chaos/draw.h"
#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

TEST(ChaosGuests, AreOfEveryKindAndSomeHaveCameras) {
  std::set<std::tuple<Nat, bool, bool>> kinds;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    const Cast cast = parse_scenario(add_guests(draw_scenario(seed), seed)).and_then(draw_cast).value();
    for (const PeerSpec& peer : cast.peers) {
      if (peer.guest) kinds.emplace(peer.nat, peer.udp_blocked, peer.camera.has_value());
    }
  }
  EXPECT_EQ(kinds.size(), 3 * 2 * 2);
}

// A healthy call, whose record a test then spoils.
struct OneGuest : testing::Test {
  static constexpr std::string_view kMeeting = R"(
duration_s = 20
warmup_s = 10
network = { regions = ["town"], rtt_ms = [[4]] }
group = [{ name = "office", count = 2, up_kbps = 20000, down_kbps = 50000 },
         { name = "guest", count = 1, up_kbps = 5000, down_kbps = 50000, guest = true }]
camera = [{ who = { group = "office", count = 1 } }]
)";

  OneGuest() { simulate(record, {}); }
  void turn_away(Duration from) {
    std::erase_if(record.peers[2].played, [&](const PlayedFrame& frame) { return frame.at >= from; });
  }

  const Scenario scenario = parse_scenario(kMeeting).value();
  Record record{scenario, draw_cast(scenario).value()};
};

TEST_F(OneGuest, WhoIsTurnedAwayIsNotServedEvenIfNobodyHadRoom) {
  EXPECT_EQ(judge(record, 1).figures["served_pairs"], 1);
  turn_away(0s);
  for (const PeerIndex host : {0, 1}) record.cast.peers[host].link.up = Rate::from_kbps(150);
  EXPECT_EQ(judge(record, 1).figures["served_pairs"], 0.5);
  EXPECT_THAT(find_dark_guests(record), IsEmpty());
}

TEST_F(OneGuest, IsDarkAfterFiveSecondsBesideAHostWithRoom) {
  turn_away(16s);
  EXPECT_THAT(find_dark_guests(record), IsEmpty());
  turn_away(14s);
  EXPECT_THAT(find_dark_guests(record), ElementsAre(StartsWith("guest-0 was dark from 14.00 s to 20.00 s")));
}

TEST_F(OneGuest, IsNotDarkWhileItIsCutOff) {
  turn_away(12s);
  record.faults.push_back({.kind = FaultKind::cut, .span{12s, 17s}, .who{2}, .from{0, 1}});
  EXPECT_THAT(find_dark_guests(record), IsEmpty());
}

}  // namespace
}  // namespace tidemesh::lab
