#include "scenario/scenario.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "scenario/cast.h"
#include "scenario/selector.h"

namespace tidemesh::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kTop = "duration_s = 30\nwarmup_s = 10\n";
const std::string kMap =
    "[network]\nregions = ['a', 'b', 'c']\nrtt_ms = [[2, 30, 40], [30, 2, 50], [40, 50, 2]]\n";
const std::string kGroup = "[[group]]\nname = 'g'\ncount = 10\nup_kbps = [1000, 2000]\ndown_kbps = 9000\n";
const std::string kCall = kTop + kMap + kGroup;

Cast cast_of(const std::string& toml) { return parse_scenario(toml).and_then(draw_cast).value(); }

std::string complaint_about(const std::string& toml) {
  const auto cast = parse_scenario(toml, "call.toml").and_then(draw_cast);
  return cast ? "none" : cast.error().message;
}

TEST(Scenario, EveryScenarioInTheRepositoryLoads) {
  for (const auto& file : std::filesystem::recursive_directory_iterator{TIDEMESH_SOURCE_DIR "/scenarios"}) {
    if (file.path().extension() != ".toml") continue;
    const auto cast = load_scenario(file).and_then(draw_cast);
    EXPECT_TRUE(cast) << cast.error().message;
  }
}

TEST(Scenario, AMistakeNamesTheFileAndTheKey) {
  const std::string event = kCall + "[[event]]\nat_s = 12\n";
  const std::pair<std::string, std::string> mistakes[] = {
      {kCall + "speed = 1", "group[1].speed: unknown key"},
      {kCall + "[hosts]\npps = 1000", "hosts.count: is missing"},
      {kCall + "[hosts]\ncount = 2\nlaggards = { count = 1, stall_ms = 40 }",
       "hosts.laggards.stalled: is missing"},
      {kCall + "[hosts]\ncount = 11", "hosts: there are more hosts than peers"},
      {event + "do = 'slow'\nspeed = 0.5", "event[1].do: \"slow\" needs [hosts]"},
      {kCall + "loss = 1.5", "group[1].loss: 1.5 is out of range"},
      {kCall + "loss = nan", "group[1].loss: nan is out of range"},
      {kCall + "access_ms = [7, 3]", "group[1].access_ms: must be [low, high]"},
      {kCall + "nat = 'strict'", "group[1].nat: \"strict\" is not one of"},
      {kCall + "regions = { d = 1 }", "group[1].regions.d: unknown key"},
      {kCall + kGroup, "group[2].name: is used twice"},
      {kTop + kGroup, "network: is missing"},
      {kTop + "[network]\nregions = ['a', 'b']\nrtt_ms = [[1, 2], [3, 1]]\n" + kGroup,
       "network.rtt_ms: must be symmetric"},
      {kCall + "[[camera]]\ntrace = 'nope'", "camera[1].trace: \"nope\" is neither"},
      {kCall + "[[camera]]\n[[camera]]", "camera[2].who: matches nobody"},
      {event + "do = 'crash'\nwho = { role = 'source' }", "event[1].who: matches nobody"},
      {event + "do = 'cut'\nfrom = { group = 'x' }", "event[1].from.group: there is no group"},
      {event + "do = 'pause'\ndisk = 'old'", "event[1].disk: unknown key"},
      {event + "do = 'cheat'", "event[1].how: is missing"},
      {event + "do = 'cheat'\nhow = 'swallow'\nfor_s = 1", "event[1].for_s: \"cheat\" cannot be undone"},
      {event + "do = 'flood'", "event[1].pps: is missing"},
      {kCall + "[[expect]]\nat_least = { ontime = 1 }", "expect[1].at_least.ontime: unknown key"},
      {"duration_s = = 1", "line 1"}};
  for (const auto& [toml, message] : mistakes)
    EXPECT_THAT(complaint_about(toml), HasSubstr("call.toml: " + message));
}

TEST(Scenario, ARepeatedEventStopsShortOfUntil) {
  const auto scenario =
      parse_scenario(kCall + "[[event]]\nat_s = 11\ndo = 'pause'\nevery_s = 0.1\nuntil_s = 11.3\n" +
                     "[[event]]\nat_s = 11.1\ndo = 'move'\nfor_s = 2");
  std::vector<std::pair<Duration, std::string_view>> seen;
  for (const ScenarioEvent& event : scenario.value().events)
    seen.emplace_back(event.at, name_of(event.action));
  using testing::Pair;
  EXPECT_THAT(seen, ElementsAre(Pair(11000ms, "pause"), Pair(11100ms, "pause"), Pair(11100ms, "move"),
                                Pair(11200ms, "pause")));
}

TEST(Scenario, RoundTripsAndTracesAreFoundBesideTheFile) {
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("scenario-test-{}", getpid());
  std::filesystem::create_directory(folder);
  std::ofstream{folder / "rtt.csv"} << "city,x,b,a\nx,4,9,9\nb,9,4,30\na,9,32,6\n";
  std::ofstream{folder / "clip.csv"} << "bytes,key\n4000,1\n1000,0\n";
  const auto scenario = parse_scenario(kTop + "[network]\nregions = ['a', 'b']\nrtt_file = 'rtt.csv'\n" +
                                           kGroup + "[[camera]]\ntrace = 'clip.csv'",
                                       folder / "call.toml");
  std::filesystem::remove_all(folder);

  EXPECT_THAT(scenario.value().network.rtt, ElementsAre(ElementsAre(6ms, 31ms), ElementsAre(31ms, 4ms)));
  const Trace& trace = *scenario->cameras[0].traces[0];
  EXPECT_EQ(trace.at(3, Rate::from_kbps(200)).bytes, 500u);
  EXPECT_EQ(trace.largest_frame_bytes(Rate::from_kbps(800)), 8000u);
}

TEST(Cast, PeersAreDealtToRegionsInTurnByLargestRemainder) {
  std::vector<RegionIndex> regions;
  for (const PeerSpec& peer : cast_of(kCall + "regions = { a = 1, b = 4, c = 1.5 }").peers)
    regions.push_back(peer.region);
  EXPECT_THAT(regions, ElementsAre(0, 1, 2, 0, 1, 2, 1, 1, 1, 1));
}

TEST(Cast, TheDoorsAreOpenAndStartFirst) {
  const Cast cast = cast_of(kCall + "nat = 'symmetric'");
  ASSERT_THAT(cast.doors, ElementsAre(0, 1, 2));
  for (const PeerSpec& peer : cast.peers) {
    EXPECT_EQ(peer.nat, peer.door ? Nat::none : Nat::symmetric);
    EXPECT_EQ(peer.start <= cast.peers[2].start, peer.door);
    EXPECT_LE(peer.start, 5s);
  }
}

TEST(Cast, TheSeedAloneDecidesTheDraws) {
  EXPECT_EQ(cast_of(kCall).peers[7].link.up, cast_of(kCall).peers[7].link.up);
  EXPECT_NE(cast_of(kCall).peers[7].link.up, cast_of("seed = 2\n" + kCall).peers[7].link.up);
}

TEST(Cast, CamerasGoToDifferentPeersAndShareOneRanking) {
  const Cast cast =
      cast_of(kCall + "[[camera]]\nwho = { count = 6 }\ntalking = 2\n[[camera]]\ntrace = 'constant'");
  std::set<uint32_t> ranks;
  for (CameraIndex i = 0; i < cast.cameras.size(); ++i) {
    EXPECT_EQ(cast.peers[cast.cameras[i].peer].camera, i);
    ranks.insert(cast.cameras[i].rank);
  }
  EXPECT_EQ(ranks.size(), 10u);
  EXPECT_EQ(std::ranges::count(cast.cameras, true, &Camera::talking), 2);
  EXPECT_EQ(cast.cameras.back().trace->at(1, Rate::from_kbps(400)).bytes, 1667u);
}

TEST(Selector, BusiestTakesThoseCandidatesThatSentMost) {
  const Cast cast = cast_of(kCall);
  const std::vector<PeerIndex> up{0, 1, 2, 3, 4, 5, 6};
  Random random{1};
  const Selector who{.regions = {0, 1}, .count = 2, .pick = Pick::busiest};
  EXPECT_THAT(select_peers(who, cast, up, random, [](PeerIndex peer) { return peer * 100; }),
              ElementsAre(4, 6));
}

}  // namespace
}  // namespace tidemesh::lab
