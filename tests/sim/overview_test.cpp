#include <fmt/format.h>
#include <gmock/gmock.h>

#include "overview/overseer.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using overview::Picture;
using overview::Trouble;

constexpr std::string_view kOverseenCall = R"(
duration_s = 22
warmup_s = 12
[network]
regions = ["miami", "chicago"]
rtt_ms = [[4, 38], [38, 4]]
loss = 0.01
[[group]]
name = "office"
count = 6
up_kbps = 60000
down_kbps = 200000
access_ms = 2
[[group]]
name = "cable"
count = 10
up_kbps = 20000
down_kbps = 100000
access_ms = 6
nat = "cone"
[[group]]
name = "guest"
count = 4
guest = true
up_kbps = 5000
down_kbps = 30000
access_ms = 6
nat = "cone"
[[camera]]
who = { group = "cable", count = 4 }
talking = 1
)";
constexpr int kAccidentAt = 15;

// What its chair is shown each second.
struct OverseenCall {
  explicit OverseenCall(const std::string& accident = "") {
    const std::string event = accident.empty() ? "" : fmt::format("[[event]]\nat_s = {}\n", kAccidentAt);
    const Scenario scenario = parse_scenario(fmt::format("{}{}{}", kOverseenCall, event, accident)).value();
    Record record{scenario, draw_cast(scenario).value()};
    SimOptions options;
    options.on_turn = [&](Duration now, PeerIndex peer, Node& node, Instant reading) {
      ids[peer] = node.id();
      bytes_sent[peer] = node.overseer().collector().bytes_sent();
      if (peer == record.cast.doors.front() && !shown.contains(now / 1s))
        shown[now / 1s] = node.overseer().picture_for(reading, node.id()).value_or(Picture{});
    };
    simulate(record, options);
    if (!accident.empty()) victim = record.faults.at(0).who.at(0);
  }

  std::map<int64_t, Picture> shown;
  std::map<PeerIndex, PeerId> ids;
  std::map<PeerIndex, uint64_t> bytes_sent;
  PeerIndex victim = 0;
};

TEST(Overview, OfAHealthyCallCountsEverybodyAndNamesNobody) {
  const OverseenCall call;
  for (const auto& [second, picture] : call.shown) EXPECT_EQ(picture.troubled.size(), 0) << second;
  const Picture& last = call.shown.rbegin()->second;
  EXPECT_EQ(last.totals.people, 20);
  EXPECT_EQ(last.totals.guests, 4);
  EXPECT_EQ(last.unreported, 0);
  EXPECT_EQ(last.areas.size(), 2);
  EXPECT_THAT(last.totals.mean_delay_ms(), testing::AllOf(testing::Gt(20), testing::Lt(90)));
  for (const auto& [peer, bytes] : call.bytes_sent)
    EXPECT_LT(bytes, Rate::from_kbps(2).bytes_in(22s)) << peer;
}

struct Accident {
  const char* name;
  const char* event;
  Trouble cause;
};
void PrintTo(const Accident& accident, std::ostream* out) { *out << accident.name; }

class OverviewOfAnAccident : public testing::TestWithParam<Accident> {};

TEST_P(OverviewOfAnAccident, NamesItsVictimAndItsCauseWithinFiveSeconds) {
  const OverseenCall call{GetParam().event};
  const auto names_victim = [&](const Picture::Person& person) {
    // A guest has no node.
    return person.cause == GetParam().cause && std::ranges::all_of(call.ids, [&](const auto& node) {
             return (person.id == node.second) == (node.first == call.victim);
           });
  };
  EXPECT_TRUE(std::ranges::any_of(call.shown, [&](const auto& each) {
    const std::vector<Picture::Person>& named = each.second.troubled;
    return each.first > kAccidentAt && each.first <= kAccidentAt + 5 &&
           std::ranges::any_of(named, names_victim);
  }));
}

INSTANTIATE_TEST_SUITE_P(
    , OverviewOfAnAccident,
    testing::Values(
        Accident{"ThinDownload",
                 "do = 'set'\nwho = {group = 'cable', role = 'relay', count = 1}\ndown_kbps = 900",
                 Trouble::download},
        Accident{"GuestsThinDownload", "do = 'set'\nwho = {group = 'guest', count = 1}\ndown_kbps = 900",
                 Trouble::download},
        Accident{"SpeakersLine",
                 "do = 'set'\nwho = {role = 'source', count = 1}\nup_kbps = 150\ntold = false",
                 Trouble::speaker},
        Accident{"Frozen", "do = 'pause'\nwho = {group = 'cable', role = 'relay', count = 1}\nfor_s = 6",
                 Trouble::disconnected}));

}  // namespace
}  // namespace tidemesh::lab
