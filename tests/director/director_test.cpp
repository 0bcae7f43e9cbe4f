#include "director/director.h"

#include <gmock/gmock.h>

#include <map>

#include "director/performer.h"

namespace tidemesh::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

constexpr std::string_view kMeeting = R"(
name = "test"
duration_s = 60
warmup_s = 10
[network]
regions = ["east", "west"]
rtt_ms = [[4, 40], [40, 4]]
[[group]]
name = "all"
count = 20
up_kbps = 10000
down_kbps = 50000
access_ms = 5
watch = 2
[[camera]]
who = { count = 5 }
max_kbps = 400
min_kbps = 100
fps = 30
trace = "constant"
talking = 5
)";

class DirectorTest : public testing::Test {
 protected:
  template <typename What>
  struct Given {
    Duration at;
    PeerIndex peer;
    What what;
  };

  void direct(std::string_view more) {
    scenario = parse_scenario(std::string{kMeeting} + std::string{more}).value();
    cast = draw_cast(scenario).value();
    logs.resize(cast.peers.size());
    Director director(scenario, cast);
    for (Duration at; (at = director.next_at()) != Duration::max();) {
      for (Cue& cue : director.advance([](PeerIndex peer) { return uint64_t{peer}; })) {
        log_cue(cue, at, logs[cue.peer]);
        cues.emplace(at, std::move(cue));
      }
    }
    faults = director.faults();
  }

  template <typename What>
  std::vector<Given<What>> given(Duration from = 0s) const {
    std::vector<Given<What>> found;
    for (const auto& [at, cue] : cues) {
      if (const auto* what = get_if<What>(&cue.what); what && at >= from)
        found.push_back({at, cue.peer, *what});
    }
    return found;
  }

  Scenario scenario;
  Cast cast;
  std::multimap<Duration, Cue> cues;
  std::vector<PeerLog> logs;
  std::vector<Fault> faults;
};

TEST_F(DirectorTest, TheFirstDoorFoundsTheMeetingAndTheRestFollowWithinFiveSeconds) {
  direct("");
  const auto starts = given<cue::Start>();
  ASSERT_EQ(starts.size(), 20u);
  EXPECT_EQ(starts[0].what.entry, cue::Entry::founds);
  EXPECT_TRUE(cast.peers[starts[1].peer].door && cast.peers[starts[2].peer].door);
  EXPECT_EQ(starts.back().what.entry, cue::Entry::first_invitation);
  EXPECT_LE(starts.back().at, 5s);
}

TEST_F(DirectorTest, ViewersReplaceACameraThatCrashesAndNeverWatchTheirOwn) {
  direct("[[event]]\nat_s = 20\ndo = 'crash'\nwho = { role = 'source', count = 1 }\nfor_s = 5");
  const PeerIndex crashed = faults.at(0).who.at(0);
  EXPECT_THAT(logs[crashed].cameras, ElementsAre(Span{5s, 20s}, Span{25s}));
  for (PeerIndex peer = 0; peer < logs.size(); ++peer) {
    const std::vector<PeerIndex>& last = logs[peer].watches.back().cameras;
    EXPECT_EQ(last.size(), 2u);
    EXPECT_THAT(last, Not(Contains(crashed)));
    EXPECT_THAT(last, Not(Contains(peer)));
  }
}

TEST_F(DirectorTest, TheBusiestIsChosenAnewAmongThoseThatAreUp) {
  direct(
      "[[event]]\nat_s = 20\ndo = 'crash'\nwho = { pick = 'busiest', count = 1 }\nfor_s = 2\nevery_s = "
      "1\nuntil_s = 23");
  ASSERT_EQ(faults.size(), 3u);
  EXPECT_THAT(faults[0].who, ElementsAre(19));
  EXPECT_THAT(faults[1].who, ElementsAre(18));
  EXPECT_THAT(faults[2].who, ElementsAre(19));
  for (const auto& start : given<cue::Start>(20s)) EXPECT_EQ(start.what.entry, cue::Entry::from_disk);
}

TEST_F(DirectorTest, APeerWithAnEmptyDiskIsInvitedFromItsOwnSideOfACut) {
  direct(
      "[[event]]\nat_s = 15\ndo = 'cut'\nwho = { region = 'west' }\n"
      "[[event]]\nat_s = 20\ndo = 'crash'\nwho = { count = 8 }\nfor_s = 1\ndisk = 'empty'");
  const auto restarts = given<cue::Start>(20s);
  ASSERT_EQ(restarts.size(), 8u);
  for (const auto& [at, peer, start] : restarts) {
    EXPECT_EQ(start.entry, cue::Entry::fresh_invitation);
    EXPECT_EQ(cast.peers[start.inviter].region, cast.peers[peer].region);
    EXPECT_EQ(logs[start.inviter].runs.size(), 1u);
  }
}

TEST_F(DirectorTest, TheLaterOfTwoSetsHoldsWhileItLastsAndAnUntoldOneLeavesTheCap) {
  direct(
      "[[event]]\nat_s = 20\ndo = 'set'\nwho = {}\nup_kbps = 5000\nfor_s = 20\n"
      "[[event]]\nat_s = 25\ndo = 'set'\nwho = {}\nup_kbps = 1000\ntold = false\nfor_s = 5");
  std::vector<std::pair<double, double>> up_and_cap;
  for (const LinkChange& change : logs[7].links)
    up_and_cap.emplace_back(change.link.up.kbps(), change.told_cap->kbps());
  EXPECT_EQ(up_and_cap, (decltype(up_and_cap){{5000, 5000}, {1000, 5000}, {5000, 5000}, {10000, 10000}}));
}

TEST_F(DirectorTest, AOneWayCutSilencesOnlyThoseItHitsUntilItHeals) {
  direct("[[event]]\nat_s = 20\ndo = 'cut'\nwho = { count = 1 }\none_way = true\nfor_s = 5");
  const auto cuts = given<cue::CutOff>();
  ASSERT_EQ(cuts.size(), 2u);
  EXPECT_EQ(cuts[0].what.peers.size(), 19u);
  EXPECT_TRUE(cuts[1].what.peers.empty());
  EXPECT_EQ(faults.at(0).span, (Span{20s, 25s}));
}

TEST_F(DirectorTest, APerformerFollowsItsTargetAndKeepsTalkingWhenThereIsNoRoomForVideo) {
  direct("");
  Performer performer(cast.cameras[0], 1);
  performer.start(0s);
  const auto bytes_until = [&](Duration end) {
    std::map<Track, double> bytes;
    while (performer.next_at() < end) {
      if (const auto frame = performer.capture())
        bytes[frame->track] += static_cast<double>(frame->data.size());
    }
    return bytes;
  };
  EXPECT_NEAR(bytes_until(10s)[Track::video], 100 * 1250, 500);
  performer.set_target(0s, Rate::from_kbps(9'000));
  EXPECT_NEAR(bytes_until(20s)[Track::video], 400 * 1250, 500);
  performer.set_target(0s, Rate{});
  EXPECT_EQ(bytes_until(30s), (std::map<Track, double>{{Track::speech, 500 * 80}}));
}

TEST_F(DirectorTest, ASetOrATransferHitsAWholeSiteAndTellsNobodyWhoHasNoCap) {
  direct(
      "[[group]]\nname = 'office'\ncount = 4\nregions = { east = 1 }\nup_kbps = [5000, 9000]\ndown_kbps = "
      "50000\n"
      "site = 4\ncap = 'none'\n"
      "[[event]]\nat_s = 0\ndo = 'bulk'\nwho = { group = 'office', count = 1 }\ndirection = 'down'\nfor_s = "
      "30\n"
      "[[event]]\nat_s = 20\ndo = 'set'\nwho = { group = 'office', count = 1 }\nup_kbps = [1000, 2000]");
  for (PeerIndex peer = 20; peer < 24; ++peer) {
    const std::vector<LinkChange>& links = logs[peer].links;
    ASSERT_EQ(links.size(), 3u);
    EXPECT_EQ(links[0].link.bulk_down, 1u);
    EXPECT_EQ(links[1].link.up, logs[20].links[1].link.up);
    EXPECT_FALSE(links[1].told_cap);
    EXPECT_FALSE(links[2].link.has_bulk());
  }
}

TEST_F(DirectorTest, AnEncoderTakesUpItsTargetLateAndOvershootsIt) {
  direct("lag_ms = 1000\novershoot = 1.5");
  Performer performer(cast.cameras[0], 1);
  performer.start(0s);
  performer.set_target(0s, Rate::from_kbps(400));
  std::map<int64_t, double> bytes;
  while (performer.next_at() < 2s) {
    const CapturedFrame frame = performer.capture().value();
    if (frame.track == Track::video) bytes[frame.at / 1s] += static_cast<double>(frame.data.size());
  }
  EXPECT_NEAR(bytes[0], 150 * 125, 100);
  EXPECT_NEAR(bytes[1], 600 * 125, 100);
}

}  // namespace
}  // namespace tidemesh::lab
