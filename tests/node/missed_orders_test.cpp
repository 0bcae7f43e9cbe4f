#include <gmock/gmock.h>

#include "node/gathering.h"

namespace tidemesh::test {
namespace {

using meeting::Standing;
using Order = meeting::Action;

const Order kLockTheDoor{.verb = Order::Verb::door, .door = meeting::DoorMode::locked};

class AHostThatIsCutOff : public testing::Test {
 protected:
  static constexpr size_t kInTouch = 1;
  static constexpr size_t kCutOff = 2;
  static constexpr size_t kItsNeighbour = 3;

  AHostThatIsCutOff() { ben.pass.since = meeting::kNoStay; }

  void arrive(size_t host, const guest::OwnOrders& carried = {}) {
    if (ben.host) ben.send(all.now, guest::Depart{});
    const guest::Arrive arrival = ben.greet(all.now, all[host]);
    ben.send(all.now, carried);
    ben.send(all.now, arrival);
    all.run_for(1s);
  }
  void cut() { all.machines[kCutOff].side = all.machines[kItsNeighbour].side = 1; }
  void heal() {
    all.machines[kCutOff].side = all.machines[kItsNeighbour].side = 0;
    all.run_for(20s);
  }
  void order(const Order& action) {
    ASSERT_TRUE(all[0].meeting().act(all.now, action));
    all.run_for(1s);
  }
  void order(Order::Verb verb) { order({verb, id.to_string()}); }
  void move_over() { arrive(kCutOff, all.machines[kInTouch].own_orders); }
  Standing standing_beyond() { return all[kItsNeighbour].meeting().standing(id); }
  // Of each of its visits, in the chair's attendance.
  std::vector<bool> admissions() {
    std::vector<bool> marks;
    for (const meeting::Attendee& row : all[0].meeting().attendance()) {
      if (row.id == id) marks.push_back(row.admitted);
      EXPECT_TRUE(row.id == id || row.admitted);
    }
    return marks;
  }

  Gathering all{4};
  Visitor ben{Gathering::kSecret, 1};
  const PeerId id = ben.identity.id();
};

TEST_F(AHostThatIsCutOff, LearnsOfARemovalFromItsGuestAndTellsItsSide) {
  arrive(kInTouch);
  cut();
  order(Order::Verb::remove);
  move_over();
  EXPECT_EQ(standing_beyond(), Standing::removed);
  ben.send(all.now, ben.entry(all.now, meeting::Post{.name = "Ben", .text = "Still here"}));
  heal();
  EXPECT_THAT(all.machines[kCutOff].receipts, testing::ElementsAre(testing::HasSubstr("removed")));
  EXPECT_TRUE(all[0].meeting().history().transcript().order().empty());
  EXPECT_EQ(admissions(), std::vector{true});
}

TEST_F(AHostThatIsCutOff, AlsoOfAMutingAndOfABarredCamera) {
  arrive(kInTouch);
  cut();
  order({.verb = Order::Verb::mute, .all = true});
  order({.verb = Order::Verb::camera, .who = id.to_string(), .place = meeting::Place::barred});
  move_over();
  EXPECT_TRUE(is_muted(all[kItsNeighbour].meeting().log(), id));
  EXPECT_EQ(place_of(all[kItsNeighbour].meeting().log(), id), meeting::Place::barred);
}

TEST_F(AHostThatIsCutOff, AlsoOfALockWhichKeepsItsOwnSideIn) {
  cut();
  order(kLockTheDoor);
  arrive(kInTouch);
  move_over();
  all.run_for(15s);
  EXPECT_EQ(standing_beyond(), Standing::locked_out);
  EXPECT_EQ(all[kItsNeighbour].meeting().standing(all.now), Standing::admitted);
  heal();
  EXPECT_THAT(admissions(), testing::IsEmpty());
}

TEST_F(AHostThatIsCutOff, AlsoThatItsGuestHasBeenAdmitted) {
  order(kLockTheDoor);
  arrive(kInTouch);
  cut();
  order(Order::Verb::admit);
  move_over();
  EXPECT_EQ(standing_beyond(), Standing::admitted);
}

TEST_F(AHostThatIsCutOff, TakesNoOrderThatIsAlteredOrCutShort) {
  arrive(kInTouch);
  cut();
  order(Order::Verb::remove);
  guest::OwnOrders spoilt = all.machines[kInTouch].own_orders;
  spoilt.entries.back() ^= 1;
  arrive(kCutOff, spoilt);
  spoilt.entries.pop_back();
  arrive(kCutOff, spoilt);
  EXPECT_EQ(all[kCutOff].meeting().standing(id), Standing::admitted);
}

TEST_F(AHostThatIsCutOff, MarksAStrangerWhoCameAndWentAfterALock) {
  cut();
  order(kLockTheDoor);
  arrive(kCutOff);
  ben.send(all.now, guest::Leave{});
  heal();
  EXPECT_EQ(admissions(), std::vector{false});
}

TEST_F(AHostThatIsCutOff, AlsoIfItHasRestartedAndTheDoorIsOpenAgain) {
  cut();
  order(kLockTheDoor);
  arrive(kCutOff);
  all.run_for(3s);
  all.start(kCutOff);
  order({.verb = Order::Verb::door, .door = meeting::DoorMode::open});
  heal();
  EXPECT_EQ(admissions(), std::vector{false});
}

TEST_F(AHostThatIsCutOff, ButOnlyUntilAChairAdmitsIt) {
  cut();
  order(kLockTheDoor);
  arrive(kCutOff);
  all.run_for(10s);
  order({.verb = Order::Verb::admit, .who = id.to_string(), .text = "Ben"});
  all.run_for(10s);
  ben.send(all.now, guest::Leave{});
  heal();
  EXPECT_THAT(admissions(), testing::ElementsAre(false, true));
}

class SlippedPastANewLink : public AHostThatIsCutOff {
 protected:
  SlippedPastANewLink() {
    cut();
    order({.verb = Order::Verb::new_link});
    arrive(kCutOff);
    all.run_for(10s);
  }
  void come_back_with_that_link(size_t host) {
    arrive(host);
    ben.send(all.now, ben.entry(all.now, meeting::make_ticket(all[0].meeting().ticket().value(), id)));
    all.run_for(10s);
    ASSERT_EQ(all[0].meeting().standing(id), Standing::admitted);
  }
};

TEST_F(SlippedPastANewLink, IsMarkedOnlyUntilItComesBackWithThatLink) {
  heal();
  come_back_with_that_link(kCutOff);
  EXPECT_THAT(admissions(), testing::ElementsAre(false, true));
}

TEST_F(SlippedPastANewLink, AlsoAtAnotherHost) {
  heal();
  come_back_with_that_link(kInTouch);
  EXPECT_THAT(admissions(), testing::ElementsAre(false, true));
}

TEST_F(SlippedPastANewLink, StaysMarkedIfItOnlyReloadsOrMovesBeyondTheCut) {
  for (const size_t host : {kCutOff, kItsNeighbour}) {
    arrive(host);
    all.run_for(10s);
  }
  heal();
  EXPECT_THAT(admissions(), testing::ElementsAre(false));
}

TEST_F(AHostThatIsCutOff, MarksNobodyWhoWasInAtTheLock) {
  arrive(kInTouch);
  cut();
  order(kLockTheDoor);
  arrive(kCutOff);
  ben.send(all.now, ben.entry(all.now, meeting::Goodbye{}));
  ben.send(all.now, guest::Leave{});
  heal();
  EXPECT_EQ(admissions(), std::vector{true});
}

TEST_F(AHostThatIsCutOff, LeavesAMarkOnAVisitThatOutlastedItsRemoval) {
  arrive(kCutOff);
  cut();
  order(Order::Verb::remove);
  all.run_for(10s);
  heal();
  EXPECT_EQ(admissions(), std::vector{false});
}

}  // namespace
}  // namespace tidemesh::test
