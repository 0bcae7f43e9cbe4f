#include "meeting/admission.h"
#include "meeting/floor.h"
#include "meeting/messages.h"
#include "meeting/rig.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;
using Kind = Signal::Kind;

class RulesTest : public testing::Test {
 protected:
  RulesTest() {
    for (uint32_t number = 0; number < members.size(); ++number) {
      members[number] = {stranger(number), RunTag{number + 1}};
      present.push_back(&members[number]);
    }
  }
  void order(Body body) { ASSERT_TRUE(offer(log, entry_by(kAda.id(), ++clock, std::move(body)))); }
  void signal(size_t who, Kind kind, bool on = true) {
    offer(log, entry_by(id(who), ++clock, Signal{kind, members[who].run, on}));
  }
  PeerId id(size_t who) const { return members[who].id; }
  Standing standing(const PeerId& who, Date today = kToday) const { return standing_of(log, who, today); }

  Log log = founded_log();
  Stamp clock = 0;
  std::array<Member, 43> members;
  Present present;
};

TEST_F(RulesTest, ACertificateLetsItsHolderInUntilItExpiresOrTheyAreRemoved) {
  EXPECT_EQ(standing(kBo.id()), Standing::admitted);
  order(Door{DoorMode::waiting_room});
  EXPECT_EQ(standing(kBo.id()), Standing::waiting);
  order(Certificate{kBo.id(), "Bo", kToday + kDay});
  EXPECT_EQ(standing(kBo.id()), Standing::admitted);
  EXPECT_EQ(standing(kBo.id(), kToday + kDay), Standing::waiting);
  order(Removal{kBo.id()});
  order(Door{DoorMode::open});
  EXPECT_EQ(standing(kBo.id()), Standing::removed);
}

TEST_F(RulesTest, NoPageOfALockShutsOutAnybodyWhoIsOnAnother) {
  std::vector<Fingerprint> inside;
  for (uint64_t number = 0; number < 600; ++number) inside.push_back(fingerprint_of(stranger(number)));
  for (const RollPage& page : make_roll(inside)) {
    const Entry entry = entry_by(kAda.id(), 1, Door{DoorMode::locked, page});
    EXPECT_LE(encode(Pushed{entry}).size(), kMaxLetterBytes);
    offer(log, entry);
    for (uint64_t number = 0; number < 600; ++number)
      ASSERT_EQ(standing(stranger(number)), Standing::admitted);
  }
  for (uint64_t number = 600; number < 700; ++number)
    EXPECT_EQ(standing(stranger(number)), Standing::locked_out);
}

TEST_F(RulesTest, OnlyTheNewestLinksTicketCounts) {
  offer(log, entry_by(kBo.id(), 0, make_ticket({7}, kBo.id())));
  order(OldLink{Identity{Seed{7}}.id(), {.listed = {fingerprint_of(kCy.id())}}});
  EXPECT_EQ(standing(kBo.id()), Standing::admitted);
  EXPECT_EQ(standing(kCy.id()), Standing::admitted);
  EXPECT_EQ(standing(id(0)), Standing::waiting);
  order(OldLink{Identity{Seed{8}}.id()});
  EXPECT_EQ(standing(kBo.id()), Standing::waiting);
}

TEST_F(RulesTest, HandsKeepTheirOrderAndGoDownWithTheirRun) {
  for (const size_t who : {5, 2, 9}) signal(who, Kind::hand);
  order(LowerHand{id(5)});
  signal(5, Kind::hand);
  EXPECT_THAT(signalling(log, present, Kind::hand), ElementsAre(id(2), id(9), id(5)));
  members[9].run = RunTag{999};
  EXPECT_THAT(signalling(log, present, Kind::hand), ElementsAre(id(2), id(5)));
  order(LowerHand{kEverybody});
  EXPECT_THAT(signalling(log, present, Kind::hand), ElementsAre());
}

TEST_F(RulesTest, TheFortyFirstCameraWaitsAndPresentersAreNeverPushedOut) {
  order(Title{"Daily"});
  EXPECT_EQ(places(log), std::nullopt);
  order(CameraOrder{id(39), Place::presenter});
  ASSERT_EQ(places(log), 40u);
  const auto line = [&] { return place_cameras(log, present, *places(log)).line; };
  for (size_t who = 0; who < members.size(); ++who) signal(who, Kind::camera);
  EXPECT_THAT(line(), ElementsAre(id(40), id(41), id(42)));
  order(Spotlight{id(42)});
  EXPECT_THAT(line(), ElementsAre(id(38), id(40), id(41)));
  signal(41, Kind::screen);
  signal(40, Kind::screen);
  EXPECT_THAT(line(), ElementsAre(id(37), id(38), id(40)));
  order(CameraOrder{id(0), Place::barred});
  signal(1, Kind::camera, false);
  EXPECT_THAT(line(), ElementsAre(id(40)));
}

}  // namespace
}  // namespace tidemesh::meeting
