#include "meeting/admission.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using testing::HasSubstr;

const Action kLock{.verb = Action::Verb::door, .door = DoorMode::locked};

class Doors : public Room {
 protected:
  Doors() { gather(ada, bo, cy); }
  void heal() {
    for (Laptop* each : {&ada, &bo, &cy, &di, &mal}) each->side = 0;
    pass(30s);
  }
  void leave(Laptop& own) {
    own.run->meeting.leave(now);
    pass(200ms);
    own.run->mesh.leave(now);
    pass(200ms);
    stop(own);
  }
  // It is told why, and so are the chairs, who can let in all such people at once.
  void expect_it_to_wait_until_admitted(Laptop& own, Doubt why) {
    expect_everywhere(own, Standing::waiting);
    if (!own.run) gather(own);
    EXPECT_EQ(own.run->meeting.view(now).doubt, why);
    EXPECT_THAT(ada.run->meeting.view(now).waiting, testing::Contains(testing::Field(&Person::doubt, why)));
    order(ada, {.verb = Verb::admit, .all = true, .in_doubt = true});
    expect_everywhere(own, Standing::admitted);
  }
  void dismiss_bo_in_an_old_log() {
    order(ada, Verb::appoint, bo);
    stop_all();
    for (Laptop* each : {&ada, &bo, &cy})
      append_record(each->disk, key, Entry::sign(kOrganiser, key, today(), OldDismissal{bo.id}));
  }
  // Mal comes after the order, by way of Cy, who has not heard of it.
  void let_mal_slip_past(const Action& action) {
    cy.side = mal.side = 1;
    order(ada, action);
    pass(1s);
    start(mal);
    pass(60s);
    ASSERT_EQ(standing(mal, cy), Standing::admitted);
    heal();
  }
};

TEST_F(Doors, ASecondLockDoesNotLetInWhomTheFirstShutOut) {
  let_mal_slip_past(kLock);
  expect_everywhere(mal, Standing::locked_out);
  order(ada, kLock);
  pass(5s);
  expect_everywhere(mal, Standing::locked_out);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, NorDoesASecondNewLink) {
  let_mal_slip_past({Verb::new_link});
  expect_everywhere(mal, Standing::waiting);
  order(ada, {Verb::new_link});
  pass(5s);
  expect_everywhere(mal, Standing::waiting);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, SomebodyWhoHasLeftStaysOutThoughItsGoodbyeAndTheFirstRollAreGone) {
  leave(cy);
  order(ada, kLock);
  Bytes disk;
  for (const Section section : {Section::orders, Section::badges}) {
    for (const auto& [id, entry] : ada.log().by_id(section)) {
      if (!entry->as<Goodbye>()) append_record(disk, key, *entry);
    }
  }
  stop_all();
  ada.disk = disk;
  gather(ada);
  for (int lock = 0; lock < 6; ++lock) {
    order(ada, kLock);
    EXPECT_EQ(standing(cy, ada), Standing::locked_out) << lock;
  }
}

TEST_F(Doors, AnIssuerStaysHeardOutThoughTheFirstRollIsGone) {
  pass(30s);
  order(ada, kLock);
  pass(3s);
  push(cy, badge_by(bo, mal.id, today() - 10'000));
  pass(3s);
  stop(bo);
  pass(30s);
  for (int lock = 0; lock < 6; ++lock) {
    order(ada, kLock);
    EXPECT_EQ(standing(mal, ada), Standing::waiting) << lock;
  }
}

// Mal passes the first closing by Bo's late badge, and so is on the next two rolls. Cy serves it, and is not
// heard out at those that follow.
class OnLaterRolls : public Doors, public testing::WithParamInterface<Action::Verb> {
 protected:
  void SetUp() override {
    gather(di);
    stop(bo);
    pass(30s);
    const Entry badge = badge_by(bo, mal.id, today() - 1000);
    close();
    push(cy, badge);
    pass(3s);
    close();
    close();
    gather(mal);
    pass(10s);
    ASSERT_EQ(standing(mal, ada), Standing::admitted);
    stop(cy);
    pass(30s);
    push(di, badge_by(cy, mal.id, today() - 1000));
    pass(3s);
  }
  void close() {
    order(ada, {.verb = GetParam(), .door = DoorMode::waiting_room});
    pass(3s);
  }
  void expect_through_more_closings(Standing expected) {
    for (int more = 0; more < 6; ++more) {
      SCOPED_TRACE(more);
      expect_everywhere(mal, expected);
      close();
    }
  }
};

TEST_P(OnLaterRolls, OneWhoseIssuerIsRemovedStaysOutThoughTheFirstRollIsGone) {
  order(ada, Verb::remove, bo);
  expect_through_more_closings(Standing::waiting);
}

TEST_P(OnLaterRolls, AnyOtherStaysIn) { expect_through_more_closings(Standing::admitted); }

INSTANTIATE_TEST_SUITE_P(Of, OnLaterRolls, testing::Values(Action::Verb::door, Action::Verb::new_link),
                         [](const auto& each) {
                           return each.param == Action::Verb::door ? "Doors" : "Links";
                         });

TEST_F(Doors, SomebodyWhoHasLeftStaysOutThoughAnEarlierRunCrashed) {
  stop(cy);
  gather(cy);
  leave(cy);
  order(ada, kLock);
  expect_everywhere(cy, Standing::locked_out);
}

// Bo has seen Di, and is never heard out.
class ClosedTwice : public Doors {
 protected:
  void SetUp() override {
    order(ada, Verb::appoint, bo);
    gather(di);
    pass(60s);
    leave(bo);
    order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
    pass(3s);
  }
  void expect_a_lock_to_keep_di_out() {
    order(ada, kLock);
    pass(10s);
    expect_everywhere(di, Standing::locked_out);
  }
};

TEST_F(ClosedTwice, SomebodyWhoHasLeftInBetweenStaysOut) {
  leave(di);
  expect_a_lock_to_keep_di_out();
}

TEST_F(ClosedTwice, AlsoIfTheChairIsRestartedAfterwards) {
  leave(di);
  order(ada, kLock);
  stop(ada);
  gather(ada);
  pass(10s);
  expect_everywhere(di, Standing::locked_out);
}

TEST_F(ClosedTwice, AlsoIfItsClockIsAhead) {
  di.run->meeting.set_date(now, today() + 60'000);
  pass(10s);
  leave(di);
  expect_a_lock_to_keep_di_out();
  stop(ada);
  gather(ada);
  pass(10s);
  expect_everywhere(di, Standing::locked_out);
}

TEST_F(ClosedTwice, SoDoesSomebodyWhoCrashedTheDayBefore) {
  stop_all();
  now += 24h;
  gather(ada);
  start(cy);
  pass(10s);
  expect_a_lock_to_keep_di_out();
}

TEST_F(ClosedTwice, ButNotSomebodyWhoHasComeBackBeyondACut) {
  leave(di);
  ada.side = 1;
  pass(40s);
  gather(di);
  pass(10s);
  ASSERT_EQ(standing(di, cy), Standing::admitted);
  order(ada, kLock);
  heal();
  expect_everywhere(di, Standing::admitted);
}

TEST_F(ClosedTwice, NorAfterAThirdOrderAndRestarts) {
  leave(di);
  ada.side = 1;
  pass(40s);
  gather(di);
  pass(10s);
  order(ada, kLock);
  order(ada, kLock);
  for (const bool compacted : {false, true}) {
    if (compacted) ada.disk = ada.run->meeting.take_unsaved(true).records;
    stop(ada);
    gather(ada);
  }
  heal();
  expect_everywhere(di, Standing::admitted);
}

TEST_F(ClosedTwice, NorIfAnotherChairHadClosedIt) {
  gather(bo);
  leave(di);
  bo.side = 1;
  pass(40s);
  gather(di);
  pass(10s);
  order(bo, kLock);
  stop(bo);
  gather(bo);
  heal();
  expect_everywhere(di, Standing::admitted);
}

// Its clock dates its return before both orders, and Bo's old sighting after its goodbye.
TEST_F(ClosedTwice, OneWhoComesBackOnlyAfterTheLockStaysOutWhateverItsClockSays) {
  di.ahead_ms = -static_cast<int64_t>(kHour);
  di.run->meeting.set_date(now, today() - kHour);
  leave(di);
  ada.side = 1;
  pass(40s);
  order(ada, kLock);
  stop(ada);
  gather(ada);
  gather(di);
  pass(10s);
  ASSERT_EQ(standing(di, cy), Standing::admitted);
  heal();
  expect_everywhere(di, Standing::locked_out);
}

TEST_F(ClosedTwice, SoDoesAStrangerWhoSlippedInBetweenTheTwo) {
  order(ada, {.verb = Verb::door, .door = DoorMode::open});
  cy.side = mal.side = 1;
  pass(10s);
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  pass(10s);
  gather(mal);
  pass(10s);
  ASSERT_EQ(standing(mal, cy), Standing::admitted);
  leave(di);
  order(ada, kLock);
  heal();
  expect_everywhere(mal, Standing::locked_out);
}

TEST_F(Doors, SomebodyWhoHasCrashedComesBackThoughAnEarlierRunLeft) {
  leave(cy);
  cy.ahead_ms = -static_cast<int64_t>(kHour);
  gather(cy);
  stop(cy);
  pass(60s);
  order(ada, kLock);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, SoDoesSomebodyWhoHadBeenInSinceYesterday) {
  for (Laptop* each : {&ada, &bo, &cy}) each->run->meeting.set_date(now, today() + kDay);
  pass(10s);
  stop(cy);
  pass(150s);
  order(ada, kLock);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, AnOrganiserWhoIsCutOffNeitherDismissesNorReplacesTheLinkUnlessItInsists) {
  order(ada, Verb::appoint, bo);
  ada.side = 1;
  order(bo, kLock);
  for (const Duration wait : {5s, 60s}) {
    pass(wait);
    for (const Action& action : {Action{Verb::dismiss, bo.id.to_string()}, Action{Verb::new_link}}) {
      const Result<EntryId> outcome = act(ada, action);
      ASSERT_FALSE(outcome);
      EXPECT_THAT(outcome.error().message, HasSubstr("--now"));
    }
  }
  heal();
  order(ada, Verb::dismiss, bo);
  EXPECT_EQ(door_mode(cy.log()), DoorMode::locked);
}

TEST_F(Doors, NorDoesOneWhoseDiskShowsNobodyElse) {
  stop_all();
  ada.disk.clear();
  start(ada, true);
  pass(6s);
  EXPECT_FALSE(act(ada, {Verb::new_link}));
  gather(bo);
  order(ada, {Verb::new_link});
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, NorOneWhoHasLostItsLineBeforeAnyVisitHadCome) {
  stop(ada);
  ada.disk.clear();
  start(ada);
  while (!ada.run->mesh.is_serving()) pass(step);
  ada.side = 1;
  pass(5s);
  EXPECT_FALSE(act(ada, {Verb::new_link}));
}

TEST_F(Doors, OneWhoHasSeenAllTheOthersGoNeedNotInsistUntilItHasSlept) {
  leave(cy);
  order(ada, Verb::remove, bo);
  pass(20s);
  order(ada, {Verb::new_link});
  now += 1h;
  EXPECT_FALSE(act(ada, {Verb::new_link}));
}

TEST_F(Doors, AVisitThatOnlyAMembersOlderLogHoldsStillCounts) {
  stop_all();
  bo.disk.clear();
  append_record(bo.disk, key, signed_by(di, today() - kDay, Visit{RunTag{1}, "Di", today() - kDay}));
  gather(ada, bo);
  pass(5s);
  order(ada, {Verb::new_link});
  expect_everywhere(di, Standing::admitted);
}

TEST_F(Doors, SoItDoesWhereTwoChairsDoTheReportingButItPassesNoLock) {
  order(ada, Verb::appoint, cy);
  stop_all();
  bo.disk.clear();
  append_record(bo.disk, key, signed_by(di, today() - kDay, Visit{RunTag{1}, "Di", today() - kDay}));
  gather(ada, cy);
  gather(bo);
  pass(8s);
  order(ada, {Verb::new_link});
  expect_everywhere(di, Standing::admitted);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  expect_everywhere(di, Standing::locked_out);
}

TEST_F(Doors, NorBecauseSomebodyElseInThatLogCameToday) {
  stop_all();
  bo.disk.clear();
  append_record(bo.disk, key, signed_by(di, today() - 3 * kDay, Visit{RunTag{1}, "Di", today() - 3 * kDay}));
  append_record(bo.disk, key, signed_by(mal, today() - kHour, Visit{RunTag{2}, "Mal", today() - kHour}));
  gather(ada, bo);
  pass(8s);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  expect_everywhere(di, Standing::locked_out);
  expect_everywhere(mal, Standing::locked_out);
}

// One page of Bo's dismissal makes his removal of Mal void. Another names Cy as a witness.
class PagesApart : public Doors {
 protected:
  PagesApart() {
    order(ada, Verb::appoint, bo);
    removal = ordered_by(bo, Removal{mal.id, "Mallory"});
    while (page_of(removal_name()) == page_of(witness_)) pages_ *= 2;
  }
  void send_page_that_voids() { send({pages_, page_of(removal_name()), {}, true}); }
  void restart_cy_and_name_her() {
    stop(cy);
    gather(cy);
    cy.disk = cy.run->meeting.take_unsaved(true).records;
    stop(cy);
    gather(cy);
    send({pages_, page_of(witness_), {witness_}, true});
  }

  Entry removal;

 private:
  Fingerprint removal_name() const { return veil_of(key, removal.fingerprint()); }
  uint64_t page_of(const Fingerprint& name) const { return RollPage::page_of(name, pages_); }
  void send(RollPage page) {
    Dismissal dismissal;
    dismissal.who = bo.id;
    dismissal.number = 1;
    dismissal.roll = std::move(page);
    push(ada, Entry::sign(kOrganiser, key, removal.stamp, dismissal));
    pass(4s);
  }

  Fingerprint witness_ = veil_of(key, cy.id);
  uint64_t pages_ = 2;
};

TEST_F(PagesApart, AWitnessThatRestartsBetweenThemStillKeepsTheRemoval) {
  push(bo, removal);
  pass(3s);
  send_page_that_voids();
  ASSERT_FALSE(cy.log().is_removed(mal.id));
  restart_cy_and_name_her();
  expect_everywhere(mal, Standing::removed);
}

TEST_F(PagesApart, ButNotOneThatWasVoidWhenItCame) {
  send_page_that_voids();
  push(bo, removal);
  pass(3s);
  ASSERT_TRUE(cy.log().orders().find(removal.name()));
  restart_cy_and_name_her();
  expect_everywhere(mal, Standing::admitted);
}

// Di might be a key of Bo's own: see journal/bug-unknown-witness.md.
TEST_F(Doors, DISABLED_ARemovalOutlastsItsChairThoughOnlyNewcomersHoldIt) {
  order(ada, Verb::appoint, bo);
  for (Laptop* each : {&ada, &cy}) stop(*each);
  gather(di, mal);
  order(bo, Verb::remove, mal);
  stop_all();
  gather(ada, cy);
  order(ada, Verb::dismiss, bo);
  gather(di, bo);
  expect_everywhere(mal, Standing::removed);
}

TEST_F(Doors, ANodeThatListsOthersAndReachesNoneDoesNotCallItsRecordWhole) {
  cy.side = 1;
  pass(8s);
  EXPECT_FALSE(cy.run->meeting.view(now).chat_complete);
  EXPECT_FALSE(cy.run->meeting.view(now).attendance_complete);
  EXPECT_TRUE(bo.run->meeting.view(now).chat_complete);
  heal();
  EXPECT_TRUE(cy.run->meeting.view(now).chat_complete);
}

TEST_F(Doors, NorDoesOneThatWakesWithNoNetwork) {
  cy.side = 1;
  cy.asleep = true;
  pass(3s);
  cy.asleep = false;
  pass(8s);
  EXPECT_FALSE(cy.run->meeting.view(now).chat_complete);
}

TEST_F(Doors, TheChairsAreShownSuchARemovalUntilOneOfThemDecides) {
  order(ada, Verb::appoint, bo);
  for (Laptop* each : {&ada, &cy}) stop(*each);
  gather(di, mal);
  order(bo, Verb::remove, mal);
  stop_all();
  gather(ada, cy);
  order(ada, Verb::dismiss, bo);
  gather(di);
  pass(10s);
  stop_all();
  gather(ada, cy);
  EXPECT_THAT(ada.run->meeting.view(now).lost_removals,
              testing::ElementsAre(HasSubstr(mal.id.to_string().substr(0, 8))));
  EXPECT_TRUE(cy.run->meeting.view(now).lost_removals.empty());
  order(ada, Verb::admit, mal);
  EXPECT_TRUE(ada.run->meeting.view(now).lost_removals.empty());
}

TEST_F(Doors, AlsoIfAnOlderCertificateIsBackInForceAndTheDoorIsLocked) {
  order(ada, Verb::appoint, bo);
  gather(mal);
  order(ada, Verb::admit, mal);
  for (Laptop* each : {&ada, &cy, &mal}) stop(*each);
  pass(5s);
  order(bo, Verb::remove, mal);
  gather(di);
  stop_all();
  gather(ada, cy);
  order(ada, Verb::dismiss, bo);
  gather(di);
  pass(10s);
  EXPECT_EQ(ada.run->meeting.view(now).lost_removals.size(), 1u);
  leave(di);
  order(ada, kLock);
  EXPECT_EQ(ada.run->meeting.view(now).lost_removals.size(), 1u);
  order(ada, Verb::admit, mal);
  EXPECT_TRUE(ada.run->meeting.view(now).lost_removals.empty());
}

// Di and Mal come where Ada cannot see them, and Mal crashes.
class UnseenMembers : public Doors {
 protected:
  void SetUp() override { pass(60s); }
  void let_them_come() {
    for (Laptop* each : {&bo, &di, &mal, &late}) each->side = 1;
    pass(40s);
    gather(di, mal);
    pass(5s);
    stop(mal);
    pass(5s);
  }
  // Whoever comes after the order stays out.
  void expect_them_in_once_healed(Standing of_stranger) {
    pass(1s);
    gather(late);
    late.side = 0;
    heal();
    pass(30s);
    for (const Laptop* member : {&bo, &di, &mal}) expect_everywhere(*member, Standing::admitted);
    EXPECT_EQ(di.run->meeting.standing(now), Standing::admitted);
    expect_everywhere(late, of_stranger);
    expect_same_orders(ada, bo, cy, di);
  }
  void backdate(Laptop& liar, const Laptop& author, const Laptop& stranger) {
    push(liar, badge_by(author, stranger.id, today() - kHour));
    pass(5s);
  }
  Laptop& late = laptop("Eve");
};

TEST_F(UnseenMembers, StayInWhenAChairWhoIsCutOffLocksTheDoor) {
  cy.side = 1;
  let_them_come();
  order(ada, kLock);
  expect_them_in_once_healed(Standing::locked_out);
}

TEST_F(UnseenMembers, AlsoIfItLocksTwiceAndIsRestarted) {
  cy.side = 1;
  let_them_come();
  order(ada, kLock);
  order(ada, kLock);
  for (const bool compacted : {false, true}) {
    if (compacted) ada.disk = ada.run->meeting.take_unsaved(true).records;
    stop(ada);
    gather(ada);
  }
  expect_them_in_once_healed(Standing::locked_out);
}

TEST_F(UnseenMembers, AlsoIfItHasCompany) {
  let_them_come();
  order(ada, kLock);
  expect_them_in_once_healed(Standing::locked_out);
}

TEST_F(UnseenMembers, AlsoIfAllWhoReportWereOnItsSideAndAreStillListed) {
  order(ada, Verb::appoint, bo);
  pass(10s);
  for (Laptop* each : {&cy, &di, &mal, &late}) each->side = 1;
  pass(2s);
  gather(di, mal);
  pass(2s);
  order(ada, kLock);
  pass(1s);
  heal();
  for (const Laptop* member : {&di, &mal}) expect_everywhere(*member, Standing::admitted);
}

TEST_F(UnseenMembers, AlsoIfTheirWitnessOnceLeftByAFastClock) {
  bo.run->meeting.set_date(now, today() + kHour);
  pass(40s);
  leave(bo);
  gather(bo);
  pass(60s);
  let_them_come();
  order(ada, kLock);
  heal();
  pass(30s);
  expect_everywhere(di, Standing::admitted);
}

TEST_F(UnseenMembers, AlsoIfOneCrashedTheNightBefore) {
  gather(di);
  pass(10s);
  stop_all();
  now += 13h;
  gather(ada, bo, cy);
  pass(60s);
  cy.side = 1;
  let_them_come();
  for (Laptop* each : {&bo, &cy}) stop(*each);
  order(ada, kLock);
  heal();
  pass(30s);
  expect_everywhere(di, Standing::admitted);
}

TEST_F(UnseenMembers, AlsoIfItReplacesTheLink) {
  let_them_come();
  order(ada, {Verb::new_link});
  expect_them_in_once_healed(Standing::waiting);
}

TEST_F(UnseenMembers, AlsoIfItHasCompanyAndIsRestarted) {
  let_them_come();
  order(ada, kLock);
  stop(ada);
  gather(ada);
  expect_them_in_once_healed(Standing::locked_out);
}

TEST_F(UnseenMembers, AlsoIfItReplacesTheLinkAndIsRestarted) {
  let_them_come();
  order(ada, {Verb::new_link});
  for (const bool compacted : {false, true}) {
    if (compacted) ada.disk = ada.run->meeting.take_unsaved(true).records;
    stop(ada);
    gather(ada);
  }
  expect_them_in_once_healed(Standing::waiting);
}

TEST_F(UnseenMembers, AlsoIfTheRollHasSeveralPages) {
  for (uint64_t number = 0; number < RollPage::kMostListed - 3; ++number) {
    const Entry badge = badge_by(ada, stranger(number), today(), 100 + number);
    for (const Laptop* each : {&ada, &bo, &cy}) offer(const_cast<Log&>(each->log()), badge);
  }
  let_them_come();
  order(ada, kLock);
  expect_them_in_once_healed(Standing::locked_out);
  for (uint64_t number = 0; number < RollPage::kMostListed - 3; ++number)
    EXPECT_EQ(bo.run->meeting.standing(stranger(number)), Standing::admitted);
}

TEST_F(UnseenMembers, AreNotPutOutForAMomentByAChairWhoHasJustWoken) {
  cy.side = 1;
  ada.asleep = true;
  let_them_come();
  pass(60s);
  // So that the badges take a while to fetch.
  for (uint32_t run = 1; run <= 300; ++run) {
    const Entry page = signed_by(bo, today() - run, Register{{}, {veil_of(key, bo.id)}});
    for (const Laptop* each : {&bo, &cy, &di}) offer(const_cast<Log&>(each->log()), page);
  }
  for (Laptop* each : {&bo, &cy, &di, &mal}) each->side = 0;
  ada.asleep = false;
  bool locked = false;
  pass(20s, [&] {
    locked = locked || act(ada, kLock);
    ASSERT_EQ(standing(mal, bo), Standing::admitted);
    ASSERT_EQ(standing(di, bo), Standing::admitted);
  });
  EXPECT_TRUE(locked);
}

TEST_F(UnseenMembers, StayInThoughTheChairKnowsNoneOfThem) {
  cy.side = 1;
  let_them_come();
  for (Laptop* each : {&bo, &cy}) stop(*each);
  order(ada, kLock);
  heal();
  pass(30s);
  expect_everywhere(di, Standing::admitted);
}

TEST_F(UnseenMembers, AlsoIfOneHadLookedInEarlier) {
  gather(di);
  pass(10s);
  leave(di);
  cy.side = 1;
  let_them_come();
  for (Laptop* each : {&bo, &cy}) stop(*each);
  order(ada, kLock);
  heal();
  pass(30s);
  expect_everywhere(di, Standing::admitted);
}

TEST_F(UnseenMembers, AlsoIfThatChairReplacesTheLink) {
  cy.side = 1;
  let_them_come();
  for (Laptop* each : {&bo, &cy}) stop(*each);
  order(ada, {.verb = Verb::new_link, .at_once = true});
  heal();
  pass(30s);
  expect_everywhere(di, Standing::admitted);
}

TEST_F(UnseenMembers, AlsoIfTheirClocksAreAhead) {
  di.ahead_ms = static_cast<int64_t>(kHour);
  let_them_come();
  order(ada, kLock);
  expect_them_in_once_healed(Standing::locked_out);
}

TEST_F(UnseenMembers, AlsoIfOneWhoIsAheadHasCrashedAndComeBack) {
  di.ahead_ms = static_cast<int64_t>(kHour);
  let_them_come();
  stop(di);
  gather(di);
  order(ada, kLock);
  expect_them_in_once_healed(Standing::locked_out);
}

TEST_F(UnseenMembers, AlsoIfTheyAreAheadAndItReplacesTheLink) {
  di.ahead_ms = static_cast<int64_t>(kHour);
  let_them_come();
  order(ada, {Verb::new_link});
  expect_them_in_once_healed(Standing::waiting);
}

TEST_F(UnseenMembers, AlsoIfTheirOnlyWitnessIsAhead) {
  bo.run->meeting.set_date(now, today() + kHour);
  bo.side = di.side = 1;
  pass(40s);
  gather(di);
  pass(10s);
  order(ada, kLock);
  pass(10s);
  late.side = 1;
  gather(late);
  late.side = 0;
  heal();
  for (const Laptop* at : {&ada, &bo, &cy, &di}) EXPECT_EQ(standing(di, *at), Standing::admitted) << at->name;
  expect_everywhere(late, Standing::locked_out);
}

TEST_F(UnseenMembers, AlsoIfTheChairsOwnClockIsSlow) {
  stop(ada);
  ada.ahead_ms = -static_cast<int64_t>(kHour);
  cy.side = 1;
  gather(ada);
  stop(ada);
  ada.side = 2;
  gather(ada);
  let_them_come();
  order(ada, kLock);
  pass(10s);
  gather(late);
  late.side = 0;
  heal();
  pass(30s);
  expect_everywhere(di, Standing::admitted);
  expect_everywhere(late, Standing::locked_out);
}

// Di comes and leaves beyond a cut, and the door is closed in between.
class LeftBeyondACut : public UnseenMembers {
 protected:
  void SetUp() override {
    bo.side = di.side = 1;
    pass(60s);
    gather(di);
    pass(10s);
    order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
    pass(10s);
    leave(di);
    pass(10s);
  }
  void lock() {
    pass(10s);
    order(ada, kLock);
    pass(10s);
  }
};

TEST_F(LeftBeyondACut, OneWhoIsBackBeforeTheNextOrderHasToBeAdmitted) {
  gather(di);
  lock();
  stop(ada);
  gather(ada);
  heal();
  expect_it_to_wait_until_admitted(di, Doubt::said_goodbye);
}

TEST_F(LeftBeyondACut, OneWhoIsBackOnlyAfterItStaysOutThoughItsClockIsSlow) {
  lock();
  di.ahead_ms = -15'000;
  gather(di);
  stop(di);
  heal();
  expect_everywhere(di, Standing::locked_out);
}

TEST_F(LeftBeyondACut, SoDoesOneWhoMissedAnOrderBetween) {
  lock();
  gather(di);
  lock();
  heal();
  expect_everywhere(di, Standing::locked_out);
}

TEST_F(LeftBeyondACut, AndOneWhoHasLeftAgain) {
  gather(di);
  leave(di);
  lock();
  heal();
  expect_everywhere(di, Standing::locked_out);
}

// Bo chairs too, and is cut off with Cy.
class TwoChairs : public UnseenMembers {
 protected:
  void SetUp() override {
    order(ada, Verb::appoint, bo);
    pass(60s);
  }
  void cut() {
    bo.side = cy.side = 1;
    pass(3s);
  }
  void come(Laptop& own, const Laptop& beside) {
    own.side = beside.side;
    own.ticket = beside.run->meeting.ticket();
    gather(own);
    ASSERT_EQ(standing(own, beside), Standing::admitted);
    pass(4s);
  }
  void give(Laptop& chair, const Action& action) {
    order(chair, action);
    pass(10s);
  }
  void expect_once_healed(Standing of_di, std::optional<Standing> of_mal = std::nullopt) {
    heal();
    pass(15s);
    expect_everywhere(di, of_di);
    if (of_mal) expect_everywhere(mal, *of_mal);
  }
  const Action open{.verb = Verb::door, .door = DoorMode::open};
  const Action waiting_room{.verb = Verb::door, .door = DoorMode::waiting_room};
  const Action new_link{.verb = Verb::new_link, .at_once = true};
};

TEST_F(TwoChairs, OneCorrectsTheLockOfTheOtherWhoHasLeft) {
  cut();
  come(di, ada);
  give(bo, kLock);
  leave(bo);
  come(mal, ada);
  expect_once_healed(Standing::admitted, Standing::locked_out);
}

TEST_F(TwoChairs, AndItsLinkAlsoAfterARestart) {
  cut();
  come(di, ada);
  give(bo, new_link);
  leave(bo);
  come(mal, ada);
  stop(ada);
  gather(ada);
  expect_once_healed(Standing::admitted, Standing::waiting);
}

TEST_F(TwoChairs, ADeputyCorrectsTheOrganisersToo) {
  bo.side = 1;
  pass(3s);
  come(di, bo);
  give(ada, kLock);
  leave(ada);
  come(mal, bo);
  expect_once_healed(Standing::admitted, Standing::locked_out);
}

TEST_F(TwoChairs, AlsoWhenTheOrganiserWasAloneInAThreeWayCut) {
  cut();
  ada.side = 2;
  come(di, bo);
  give(ada, kLock);
  come(mal, bo);
  cy.side = 2;
  pass(30s);
  leave(ada);
  expect_once_healed(Standing::admitted, Standing::locked_out);
}

TEST_F(TwoChairs, OneWhoCameByALinkThatTheOtherNeverSawStaysIn) {
  give(ada, new_link);
  cut();
  give(ada, new_link);
  come(di, ada);
  give(bo, new_link);
  come(mal, ada);
  expect_once_healed(Standing::admitted, Standing::waiting);
}

TEST_F(TwoChairs, SoDoesOneWhoCameByADoorThatItNeverSawOpen) {
  give(ada, waiting_room);
  cut();
  give(ada, open);
  come(di, ada);
  give(bo, kLock);
  come(mal, ada);
  expect_once_healed(Standing::admitted, Standing::locked_out);
}

TEST_F(TwoChairs, OneWhoCameBetweenTwoOrdersOfTheOtherStaysOut) {
  cut();
  come(di, ada);
  give(bo, waiting_room);
  come(mal, ada);
  give(bo, kLock);
  leave(bo);
  expect_once_healed(Standing::admitted, Standing::locked_out);
}

TEST_F(TwoChairs, SoDoesOneWhoLeftOnTheOthersSide) {
  come(di, ada);
  cut();
  di.side = 1;
  pass(5s);
  di.run->meeting.set_date(now, today() + kHour);
  pass(40s);
  leave(di);
  give(bo, kLock);
  ASSERT_EQ(standing(di, bo), Standing::locked_out);
  leave(bo);
  expect_once_healed(Standing::locked_out);
}

// As in a large meeting, Ada has no link to the one who is shut out.
class TwoChairsFarFromDi : public TwoChairs {
 protected:
  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    if (is_far && ((&from == &ada && &to == &di) || (&from == &di && &to == &ada))) return;
    Room::deliver(from, to, arrived, datagram);
  }
  bool is_far = false;
};

TEST_F(TwoChairsFarFromDi, OneWhoStaysListedIsAddedInTheEnd) {
  come(late, ada);
  cut();
  come(di, ada);
  give(bo, kLock);
  leave(bo);
  is_far = true;
  heal();
  pass(4min);
  expect_everywhere(di, Standing::admitted);
}

// Di says goodbye beside Bo, who then locks. The cut heals for just long enough for the lock to cross.
class LockAheadOfGoodbye : public TwoChairs {
 protected:
  void let_only_the_lock_cross(Duration cut_for) {
    come(late, ada);
    come(di, ada);
    pass(40s);
    di.side = 1;
    cut();
    pass(cut_for);
    leave(di);
    pass(1s);
    order(bo, kLock);
    push(late, *bo.log().find(kDoor));
    for (const Entry* page : bo.log().orders().pages_of(*bo.log().find(kDoor))) push(late, *page);
    pass(1s);
    ASSERT_EQ(standing(di, ada), Standing::locked_out);
    ASSERT_FALSE(ada.log().find<Goodbye>(di.id, 1));
  }
  void expect_it_out_for_good() {
    pass(4min);
    EXPECT_EQ(standing(di, ada), Standing::locked_out);
    expect_once_healed(Standing::locked_out);
  }
};

TEST_F(LockAheadOfGoodbye, TheOtherChairDoesNotAddTheLeaver) {
  let_only_the_lock_cross(25s);
  expect_it_out_for_good();
}

TEST_F(LockAheadOfGoodbye, NorIfItStillListsIt) {
  let_only_the_lock_cross(0s);
  expect_it_out_for_good();
}

TEST_F(LockAheadOfGoodbye, NorIfItComesBackToThatChair) {
  let_only_the_lock_cross(25s);
  di.side = 0;
  gather(di);
  expect_it_out_for_good();
}

TEST_F(TwoChairs, AndOneWhoseSlowClockDatesItsReturnBeforeTheOrder) {
  di.ahead_ms = -static_cast<int64_t>(kHour);
  come(di, ada);
  leave(di);
  cut();
  give(bo, kLock);
  leave(bo);
  come(di, ada);
  expect_once_healed(Standing::locked_out);
}

TEST_F(TwoChairs, AndAStrangerWhoCameAfterAnOrderThatAFastClockDated) {
  cut();
  bo.run->meeting.set_date(now, today() + 30'000);
  pass(40s);
  give(bo, kLock);
  leave(bo);
  come(di, ada);
  pass(30s);
  expect_once_healed(Standing::locked_out);
}

TEST_F(TwoChairs, OneWhoHadBeenRemovedIsInOnlyForAsLongAsItsCertificateLasts) {
  come(di, ada);
  order(bo, Verb::remove, di);
  give(bo, new_link);
  leave(bo);
  give(ada, {.verb = Verb::admit, .who = di.id.to_string(), .text = "Di", .days = 1});
  pass(30s);
  EXPECT_EQ(standing_of(ada.log(), di.id, today() + 2 * kDay), Standing::waiting);
}

TEST_F(TwoChairs, TheFirstGoesOnCorrectingARollThatTheOtherHasCorrected) {
  gather(late);
  cut();
  late.side = 2;
  come(di, ada);
  pass(40s);
  come(mal, late);
  give(bo, kLock);
  stop(bo);
  cy.side = 0;
  pass(45s);
  ASSERT_EQ(standing(di, cy), Standing::admitted);
  bo.side = late.side = 0;
  gather(bo);
  expect_once_healed(Standing::admitted, Standing::admitted);
}

TEST_F(TwoChairs, ADeputyKeepsNoLockInForceWhoseChairMayHaveBeenDismissed) {
  gather(mal);
  order(ada, Verb::appoint, mal);
  pass(10s);
  cut();
  ada.side = 2;
  order(ada, {.verb = Verb::dismiss, .who = bo.id.to_string(), .at_once = true});
  come(di, mal);
  give(bo, kLock);
  leave(bo);
  cy.side = 0;
  pass(60s);
  ASSERT_EQ(door_mode(mal.log()), DoorMode::locked);
  heal();
  EXPECT_EQ(door_mode(ada.log()), DoorMode::open);
}

TEST_F(TwoChairs, OneWhoHasCrashedStaysInThoughTheChairWhoLockedHasLeft) {
  cut();
  come(di, ada);
  give(bo, kLock);
  leave(bo);
  stop(di);
  expect_once_healed(Standing::admitted);
}

TEST_F(TwoChairs, OneWhomNoChairSawStaysInThoughTheChairWhoLockedHasLeft) {
  cy.side = 1;
  pass(40s);
  come(di, cy);
  give(bo, kLock);
  leave(bo);
  expect_once_healed(Standing::admitted);
}

TEST_F(UnseenMembers, AlsoIfOneWhoHasCrashedWasAMinuteAhead) {
  cy.side = bo.side = di.side = 1;
  di.ahead_ms = 60'000;
  pass(40s);
  gather(di);
  pass(10s);
  stop(di);
  order(ada, kLock);
  pass(60s);
  heal();
  expect_everywhere(di, Standing::admitted);
}

TEST_F(UnseenMembers, AlsoIfItHadOnlyOneWitness) {
  bo.side = di.side = 1;
  di.ahead_ms = 60'000;
  pass(40s);
  gather(di);
  pass(10s);
  for (Laptop* each : {&bo, &di}) stop(*each);
  order(ada, kLock);
  pass(60s);
  heal();
  gather(bo);
  pass(30s);
  expect_everywhere(di, Standing::admitted);
}

TEST_F(UnseenMembers, DoNotIncludeAStrangerWhateverOneClockSays) {
  for (Laptop* wrong : {&bo, &late, &ada}) {
    for (const int64_t error : {-3'600'000, -60'000, 60'000, 3'600'000}) {
      Laptop& stranger = laptop("Stranger");
      order(ada, {.verb = Verb::door, .door = DoorMode::open});
      bo.side = stranger.side = 1;
      pass(10s);
      order(ada, kLock);
      if (wrong == &late) stranger.ahead_ms = error;
      if (wrong != &late) wrong->run->meeting.set_date(now, today() + static_cast<Date>(error));
      pass(10s);
      gather(stranger);
      ASSERT_EQ(standing(stranger, bo), Standing::admitted);
      stranger.side = 0;
      heal();
      EXPECT_EQ(standing(stranger, ada), Standing::locked_out) << wrong->name << error;
      leave(stranger);
      for (Laptop* each : {&ada, &bo}) each->run->meeting.set_date(now, today());
      pass(10s);
    }
  }
}

// Di is in when the cut begins, so Ada's roll has it.
class GoneUnseen : public UnseenMembers {
 protected:
  void SetUp() override {
    gather(di);
    pass(60s);
  }
  void cut() {
    bo.side = di.side = 1;
    pass(40s);
  }
  void expect_once_healed(Standing expected) {
    heal();
    expect_everywhere(di, expected);
    for (const Laptop* each : {&bo, &cy}) expect_everywhere(*each, Standing::admitted);
  }
};

TEST_F(GoneUnseen, OneWhoSaidGoodbyeBeforeTheLockIsStruckOff) {
  cut();
  leave(di);
  pass(10s);
  order(ada, kLock);
  expect_once_healed(Standing::locked_out);
}

TEST_F(GoneUnseen, AlsoAfterAWaitingRoomAndARestartAndThoughItIsBackSince) {
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  cut();
  leave(di);
  pass(10s);
  order(ada, kLock);
  stop(ada);
  gather(ada);
  gather(di);
  expect_once_healed(Standing::locked_out);
}

TEST_F(GoneUnseen, AlsoIfItIsBackBeforeASecondLock) {
  cut();
  leave(di);
  pass(10s);
  order(ada, kLock);
  pass(10s);
  gather(di);
  pass(10s);
  order(ada, kLock);
  expect_once_healed(Standing::locked_out);
}

TEST_F(GoneUnseen, OneWhoLeftAfterTheLockUnawaresHasToBeAdmitted) {
  cut();
  order(ada, kLock);
  pass(10s);
  leave(di);
  heal();
  expect_it_to_wait_until_admitted(di, Doubt::said_goodbye);
}

TEST_F(GoneUnseen, ButNotOneWhoHadHeardOfIt) {
  order(ada, kLock);
  cut();
  leave(di);
  expect_once_healed(Standing::admitted);
}

TEST_F(GoneUnseen, NorForAMomentIfItWasBackByAFastClock) {
  cut();
  leave(di);
  di.ahead_ms = static_cast<int64_t>(kHour);
  gather(di);
  pass(10s);
  stop(di);
  order(ada, kLock);
  bo.side = 0;
  pass(60s, [&] { ASSERT_EQ(standing(di, ada), Standing::admitted); });
}

TEST_F(GoneUnseen, NorIfItWasJustComingBack) {
  leave(di);
  di.ahead_ms = static_cast<int64_t>(kHour);
  start(di);
  while (!ada.run->mesh.participant(di.id) || !ada.run->mesh.link(*ada.run->mesh.find(di.id)).up) pass(step);
  order(ada, kLock);
  expect_once_healed(Standing::admitted);
}

TEST_F(GoneUnseen, ItIsPutBackIfItsReturnIsHeardOfLater) {
  mal.side = 1;
  order(ada, {.verb = Verb::admit, .who = mal.id.to_string(), .text = "Mal"});
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  cut();
  gather(mal);
  leave(di);
  mal.side = di.side = 2;
  pass(40s);
  gather(di);
  pass(10s);
  order(ada, kLock);
  bo.side = 0;
  pass(40s);
  EXPECT_EQ(standing(di, ada), Standing::locked_out);
  expect_once_healed(Standing::admitted);
}

// Bo and Cy saw Di and Mal come and go while Ada was away, and have left. Ada locks the door. Di and Mal come
// back and meet each other, and are the only ones to tell her anything.
class VisitedUnseen : public UnseenMembers {
 protected:
  void expect_them_out_if_ahead_by(int64_t ahead_ms) {
    ada.side = 1;
    pass(40s);
    gather(di, mal);
    pass(20s);
    for (Laptop* each : {&di, &mal, &bo, &cy}) leave(*each);
    pass(10s);
    order(ada, kLock);
    pass(10s);
    di.ahead_ms = mal.ahead_ms = ahead_ms;
    gather(di, mal);
    pass(10s);
    ASSERT_EQ(standing(di, mal), Standing::admitted);
    heal();
    pass(60s);
    for (const Laptop* each : {&di, &mal})
      EXPECT_EQ(standing(*each, ada), Standing::locked_out) << each->name;
  }
};

TEST_F(VisitedUnseen, ThoseWhoHadLeftStayOut) { expect_them_out_if_ahead_by(0); }

TEST_F(VisitedUnseen, AlsoIfTheirClocksAreAhead) { expect_them_out_if_ahead_by(kHour); }

TEST_F(UnseenMembers, AlsoIfOneWhoIsBackWasOnceSightedByAFastClock) {
  cy.run->meeting.set_date(now, today() + 10 * 60'000);
  order(ada, Verb::appoint, cy);
  gather(di);
  pass(10s);
  leave(di);
  bo.side = di.side = 1;
  pass(40s);
  gather(di);
  pass(10s);
  order(ada, kLock);
  stop(ada);
  gather(ada);
  heal();
  expect_everywhere(di, Standing::admitted);
}

// Bo has seen Di, and is never heard out.
class SeenBefore : public UnseenMembers {
 protected:
  void SetUp() override {
    order(ada, Verb::appoint, bo);
    gather(di);
    pass(60s);
    leave(bo);
  }
  void let_di_slip_in_after_a_lock() {
    cy.side = di.side = 1;
    pass(40s);
    order(ada, kLock);
    pass(10s);
    gather(di);
    ASSERT_EQ(standing(di, cy), Standing::admitted);
    heal();
  }
};

TEST_F(SeenBefore, OneWhoHadLeftDoesNotGetBackInByASlowClock) {
  leave(di);
  di.ahead_ms = -60'000;
  cy.side = di.side = 1;
  pass(40s);
  order(ada, kLock);
  pass(10s);
  gather(di);
  stop(di);
  heal();
  expect_everywhere(di, Standing::locked_out);
}

// Bo's is later than any other, and the chair holds it.
TEST_F(SeenBefore, NorByASlowClockAndASightingThatAFastOneDated) {
  bo.ahead_ms = 20'000;
  gather(bo);
  push(bo, badge_by(bo, di.id, today() + 20'000));
  leave(bo);
  leave(di);
  di.ahead_ms = -60'000;
  cy.side = di.side = 1;
  pass(40s);
  order(ada, kLock);
  stop(ada);
  gather(ada);
  pass(10s);
  gather(di);
  stop(di);
  heal();
  expect_everywhere(di, Standing::locked_out);
}

TEST_F(SeenBefore, NorByAFastOne) {
  leave(di);
  di.ahead_ms = static_cast<int64_t>(kHour);
  let_di_slip_in_after_a_lock();
  expect_everywhere(di, Standing::locked_out);
}

TEST_F(SeenBefore, NorByAnEarlierGoodbyeThatAFastClockDated) {
  di.run->meeting.set_date(now, today() + kHour);
  pass(40s);
  leave(di);
  gather(di);
  pass(10s);
  leave(di);
  order(ada, kLock);
  pass(10s);
  expect_everywhere(di, Standing::locked_out);
}

TEST_F(SeenBefore, NorDoesOneWhoCrashedTheNightBeforeByMakingUpABadge) {
  stop_all();
  now += 13h;
  gather(ada, cy);
  pass(60s);
  const Entry visit = badge_by(di, di.id, today());
  order(ada, kLock);
  gather(di);
  for (int tries = 0; tries < 5; ++tries, pass(2s)) push(di, visit);
  EXPECT_FALSE(ada.log().by_id(Section::badges).contains(visit.id));
  push(cy, visit);
  pass(5s);
  expect_everywhere(di, Standing::locked_out);
}

// Cy has served Di, and has crashed before the lock, so its word counts.
TEST_F(UnseenMembers, DoNotIncludeOneWhoHadLeftAndRewordsItsGoodbye) {
  gather(di);
  pass(10s);
  const Entry badge = badge_by(cy, di.id, today() - 20'000);
  leave(di);
  stop(cy);
  pass(10s);
  order(ada, kLock);
  const Stamp stay = ada.log().find({kTopic<Goodbye>, di.id, 1})->stamp;
  const Entry goodbye = signed_by(di, stay + 1, Goodbye{today(), {ada.log().find(kDoor)->id}});
  start(di);
  for (int tries = 0; tries < 10; ++tries) {
    pass(2s);
    for (const Entry& entry : {badge, goodbye}) push(di, entry);
  }
  EXPECT_TRUE(ada.log().by_id(Section::badges).contains(badge.id));
  expect_everywhere(di, Standing::locked_out);
}

TEST_F(UnseenMembers, NorAStrangerWhoHasOnlyItsOwnWord) {
  order(ada, kLock);
  start(late);
  pass(5s);
  backdate(late, late, late);
  backdate(late, mal, late);
  expect_everywhere(late, Standing::locked_out);
  EXPECT_TRUE(ada.log().badges().badges_of(veil_of(key, late.id)).empty());
}

TEST_F(UnseenMembers, CannotBeMadeUpAfterwardsByAMemberWhoHasBeenHeard) {
  bo.side = 1;
  pass(10s);
  order(ada, kLock);
  backdate(cy, cy, late);
  backdate(cy, late, late);
  heal();
  pass(4min);
  backdate(bo, bo, late);
  stop(ada);
  gather(ada);
  pass(10s);
  expect_everywhere(late, Standing::waiting);
}

TEST_F(Doors, WhatADismissedChairOrderedStaysVoidWhenItIsAppointedAgain) {
  gather(di, mal);
  order(ada, Verb::appoint, bo);
  order(bo, Verb::mute, di);
  order(ada, Verb::remove, mal);
  order(ada, kLock);
  bo.side = cy.side = 1;
  order(ada, Verb::dismiss, bo);
  order(bo, {.verb = Verb::door, .door = DoorMode::open});
  order(bo, Verb::admit, mal);
  ASSERT_EQ(standing(mal, cy), Standing::admitted);
  stop(cy);
  heal();
  order(ada, Verb::appoint, bo);
  order(bo, {.verb = Verb::title, .text = "Back"});
  gather(cy);
  expect_everywhere(mal, Standing::removed);
  EXPECT_EQ(door_mode(di.log()), DoorMode::locked);
  EXPECT_TRUE(is_muted(cy.log(), di.id));
  EXPECT_EQ(cy.run->meeting.view(now).title, "Back");
  expect_same_orders(ada, bo, cy, di);
}

TEST_F(Doors, AlsoIfItsClockWasAhead) {
  order(ada, Verb::appoint, bo);
  order(ada, kLock);
  stop_all();
  bo.ahead_ms = cy.ahead_ms = static_cast<int64_t>(kDay);
  gather(ada);
  order(ada, {.verb = Verb::dismiss, .who = bo.id.to_string(), .at_once = true});
  stop(ada);
  gather(bo, cy);
  order(bo, {.verb = Verb::door, .door = DoorMode::open});
  stop(cy);
  gather(ada);
  order(ada, Verb::appoint, bo);
  gather(cy);
  EXPECT_EQ(door_mode(ada.log()), DoorMode::locked);
}

TEST_F(Doors, AnOrganiserWhoIsAloneAppointsAFormerChairWhoseOrdersOfAnOlderLogStayVoid) {
  order(ada, Verb::appoint, bo);
  order(ada, Verb::dismiss, bo);
  stop_all();
  gather(ada);
  order(ada, Verb::appoint, bo);
  gather(bo, cy);
  push(bo, signed_by(bo, today() + kHour, Title{"Void"}));
  order(bo, kLock);
  pass(5s);
  EXPECT_NE(cy.run->meeting.view(now).title, "Void");
  EXPECT_EQ(door_mode(cy.log()), DoorMode::locked);
}

TEST_F(Doors, InAnOlderLogTheOrdersOfAChairWhoWasAppointedAgainStand) {
  dismiss_bo_in_an_old_log();
  append_record(cy.disk, key, Entry::sign(kOrganiser, key, today() + 1, Appointment{bo.id}));
  append_record(cy.disk, key, signed_by(bo, today() + 2, Title{"Back"}));
  gather(ada, bo, cy);
  order(bo, kLock);
  pass(5s);
  EXPECT_EQ(ada.run->meeting.view(now).title, "Back");
  EXPECT_EQ(door_mode(ada.log()), DoorMode::locked);
}

TEST_F(Doors, AlsoIfAnOrganiserWhoHasNotHeardOfThatAppointsItOnceMore) {
  dismiss_bo_in_an_old_log();
  append_record(cy.disk, key, Entry::sign(kOrganiser, key, today() + 1, Appointment{bo.id}));
  append_record(cy.disk, key, signed_by(bo, today() + 2, Title{"Back"}));
  gather(ada);
  pass(5s);
  order(ada, Verb::appoint, bo);
  gather(bo, cy);
  pass(10s);
  EXPECT_EQ(ada.run->meeting.view(now).title, "Back");
  expect_same_orders(ada, bo, cy);
}

// Bo is dismissed and appointed again, and has heard of neither.
class AppointedUnawares : public Doors {
 protected:
  void SetUp() override {
    order(ada, Verb::appoint, bo);
    bo.side = cy.side = 1;
    order(ada, Verb::dismiss, bo);
    order(ada, Verb::appoint, bo);
    pass(5s);
  }
};

TEST_F(AppointedUnawares, ItsLockAndItsLinkStand) {
  order(bo, kLock);
  order(bo, {.verb = Verb::new_link, .at_once = true});
  const std::optional<PeerId> ticket = current_ticket(bo.log());
  heal();
  EXPECT_EQ(door_mode(ada.log()), DoorMode::locked);
  EXPECT_EQ(current_ticket(ada.log()), ticket);
  expect_same_orders(ada, bo, cy);
}

TEST_F(AppointedUnawares, ButNotALockThatItHasTakenBack) {
  order(bo, kLock);
  order(bo, {.verb = Verb::door, .door = DoorMode::open});
  heal();
  EXPECT_EQ(door_mode(ada.log()), DoorMode::open);
}

TEST_F(AppointedUnawares, ItsLockCrossesAnotherChairsOrderLikeAny) {
  order(bo, kLock);
  pass(5s);
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  heal();
  EXPECT_EQ(door_mode(cy.log()), DoorMode::locked);
  EXPECT_THAT(ada.run->meeting.view(now).unsure_orders, testing::ElementsAre("the door"));
}

TEST_F(AppointedUnawares, SoDoItsOtherOrders) {
  order(bo, {.verb = Verb::title, .text = "Back"});
  order(bo, Verb::mute, cy);
  order(bo, Verb::spotlight, cy);
  order(bo, {.verb = Verb::places, .count = 3});
  stop(bo);
  heal();
  gather(bo);
  pass(5s);
  const View view = ada.run->meeting.view(now);
  EXPECT_EQ(view.title, "Back");
  EXPECT_TRUE(is_muted(ada.log(), cy.id));
  EXPECT_EQ(view.spotlight, cy.id);
  EXPECT_EQ(view.places, 3u);
  EXPECT_TRUE(bo.run->meeting.view(now).void_orders.empty());
  expect_same_orders(ada, bo, cy);
}

TEST_F(AppointedUnawares, AlsoInACrowdWhereItNeedsNoLinkToAChair) {
  step = 10ms;
  heal();
  for (int number = 0; number < 57; ++number) start(laptop("Member " + std::to_string(number)));
  pass(30s);
  for (const std::string title : {"Back", "Again", "Once more"}) {
    bo.side = 1;
    order(ada, Verb::dismiss, bo);
    order(ada, Verb::appoint, bo);
    pass(1s);
    order(bo, {.verb = Verb::title, .text = title});
    stop(bo);
    bo.side = 0;
    // It comes back by a door that is no chair's.
    std::unique_ptr<Run> unnamed = std::move(ada.run);
    start(bo);
    ada.run = std::move(unnamed);
    pass(15s);
    EXPECT_EQ(ada.run->meeting.view(now).title, title);
  }
}

TEST_F(AppointedUnawares, ButItIsToldOfThoseThatLetSomebodyInUntilItGivesThemAgain) {
  const Action open{.verb = Verb::door, .door = DoorMode::open};
  order(ada, kLock);
  order(bo, kLock);
  order(bo, open);
  order(bo, Verb::admit, cy);
  stop(bo);
  heal();
  gather(bo);
  for (int run = 0; run < 2; ++run) {
    EXPECT_EQ(door_mode(bo.log()), DoorMode::locked);
    EXPECT_THAT(bo.run->meeting.view(now).void_orders,
                testing::UnorderedElementsAre("the door", HasSubstr("admission")));
    stop(bo);
    gather(bo);
  }
  EXPECT_TRUE(cy.run->meeting.view(now).void_orders.empty());
  order(bo, open);
  order(ada, Verb::admit, cy);
  EXPECT_TRUE(bo.run->meeting.view(now).void_orders.empty());
}

TEST_F(Doors, AChairWhoIsDismissedIsToldWhichOfItsOrdersAreVoid) {
  order(ada, Verb::appoint, bo);
  order(bo, Verb::mute, cy);
  bo.side = cy.side = 1;
  order(ada, Verb::dismiss, bo);
  order(bo, {.verb = Verb::title, .text = "Void"});
  heal();
  EXPECT_THAT(bo.run->meeting.view(now).void_orders, testing::ElementsAre("the title"));
}

TEST_F(AppointedUnawares, ItsOtherOrdersStandEvenWhileItIsAway) {
  order(bo, {.verb = Verb::title, .text = "Back"});
  order(bo, kLock);
  stop(bo);
  heal();
  EXPECT_EQ(door_mode(ada.log()), DoorMode::locked);
  EXPECT_EQ(ada.run->meeting.view(now).title, "Back");
}

TEST_F(Doors, TwoHoldersOfTheKeyWhoBothAppointItAgainUndoNothing) {
  gather(di);
  ASSERT_TRUE(di.run->meeting.import_organiser_key(now, kOrganiserKey));
  order(ada, Verb::appoint, bo);
  order(ada, Verb::dismiss, bo);
  di.side = cy.side = 1;
  order(ada, Verb::appoint, bo);
  order(bo, kLock);
  order(di, Verb::appoint, bo);
  heal();
  EXPECT_EQ(door_mode(cy.log()), DoorMode::locked);
}

// Cy's stopwatch is lost with its run, so only the dates are left.
TEST_F(UnseenMembers, DoNotIncludeAStrangerWhoseIssuerHasRestarted) {
  cy.side = mal.side = 1;
  pass(10s);
  order(ada, kLock);
  pass(1s);
  gather(mal);
  stop(cy);
  stop(mal);
  gather(cy);
  heal();
  expect_it_to_wait_until_admitted(mal, Doubt::dated_after);
}

// The lock's age is lost with the runs that knew it, so only the dates are left.
TEST_F(UnseenMembers, NorOneWhoseIssuerLearnsThatItsClockIsSlow) {
  stop(cy);
  order(ada, kLock);
  stop_all();
  cy.ahead_ms = -600'000;
  gather(cy, mal);
  pass(10s);
  ASSERT_EQ(standing(mal, cy), Standing::admitted);
  gather(ada, bo);
  pass(10s);
  expect_it_to_wait_until_admitted(mal, Doubt::dated_after);
}

TEST_F(UnseenMembers, OneWhoKeptTheBadgeWithItsWrongDateIsToldTheRightOne) {
  stop(cy);
  pass(120s);
  order(ada, kLock);
  stop_all();
  cy.ahead_ms = -600'000;
  gather(cy, mal);
  pass(10s);
  ASSERT_EQ(standing(mal, mal), Standing::admitted);
  stop(mal);
  gather(ada, bo);
  pass(10s);
  expect_it_to_wait_until_admitted(mal, Doubt::dated_after);
}

TEST_F(UnseenMembers, NorIfThatIssuerHasRestartedSince) {
  stop(cy);
  order(ada, kLock);
  stop_all();
  cy.ahead_ms = -600'000;
  gather(cy, mal);
  stop(cy);
  gather(cy);
  ASSERT_EQ(standing(mal, cy), Standing::admitted);
  gather(ada, bo);
  pass(10s);
  expect_it_to_wait_until_admitted(mal, Doubt::dated_after);
}

TEST_F(UnseenMembers, NorIfItsClockWasPutRightAsItRestarted) {
  stop(cy);
  pass(5min);
  order(ada, kLock);
  stop_all();
  cy.ahead_ms = -120'000;
  gather(cy, mal);
  stop(cy);
  cy.ahead_ms = 0;
  gather(cy);
  ASSERT_EQ(standing(mal, cy), Standing::admitted);
  gather(ada, bo);
  pass(10s);
  expect_it_to_wait_until_admitted(mal, Doubt::dated_after);
}

TEST_F(UnseenMembers, NorIfThatIssuerNeverMeetsTheOthers) {
  stop(cy);
  pass(5min);
  order(ada, kLock);
  stop_all();
  cy.ahead_ms = -120'000;
  gather(cy, mal);
  stop(cy);
  gather(ada, bo);
  pass(10s);
  expect_it_to_wait_until_admitted(mal, Doubt::dated_after);
}

class SlowIssuer : public UnseenMembers {
 protected:
  // Cy has missed the lock, and so has whoever bears its date out.
  void expect_no_stranger_to_pass_by_the_date_of(Laptop& second) {
    stop(bo);
    stop(cy);
    pass(5min);
    order(ada, kLock);
    stop_all();
    cy.ahead_ms = second.ahead_ms = mal.ahead_ms = -120'000;
    gather(cy, second);
    stop(cy);
    gather(cy);
    gather(mal);
    ASSERT_EQ(standing(mal, cy), Standing::admitted);
    for (Laptop* each : {&cy, &second}) {
      stop(*each);
      each->ahead_ms = 0;
    }
    gather(cy, bo);
    gather(ada);
    pass(10s);
    expect_it_to_wait_until_admitted(mal, Doubt::dated_after);
  }
};

TEST_F(SlowIssuer, PassesNoStrangerThoughAnotherMembersClockIsAsSlow) {
  expect_no_stranger_to_pass_by_the_date_of(bo);
}

TEST_F(SlowIssuer, NorThoughAnotherKeyOfTheStrangersBearsItsDateOut) {
  expect_no_stranger_to_pass_by_the_date_of(late);
}

TEST_F(UnseenMembers, StayInIfALoneIssuerHearsOfTheLockBeforeItRestarts) {
  stop(bo);
  bo.side = di.side = 1;
  gather(bo, di);
  pass(40s);
  order(ada, kLock);
  heal();
  expect_everywhere(di, Standing::admitted);
  stop(bo);
  gather(bo);
  expect_everywhere(di, Standing::admitted);
}

TEST_F(Doors, TheAttendanceMarksWhoeverSlippedPastALockAndStillDoesOnceItIsOpen) {
  let_mal_slip_past(kLock);
  for (int round = 0; round < 4; ++round) {
    order(ada, kLock);
    order(ada, {.verb = Verb::door, .door = DoorMode::open});
  }
  pass(20s);
  std::vector<std::string> unadmitted;
  for (const Attendee& row : ada.run->meeting.attendance()) {
    if (!row.admitted) unadmitted.push_back(row.name);
  }
  EXPECT_THAT(unadmitted, testing::ElementsAre("Mal"));
}

class SlippedPastALock : public Doors {
 protected:
  void expect_its_mark_to_end_with(const Action& action) {
    let_mal_slip_past(kLock);
    const Date let_in = today();
    order(ada, action);
    pass(30s);
    for (const Laptop* at : {&ada, &cy, &mal}) {
      std::vector<Attendee> rows = at->run->meeting.attendance();
      std::erase_if(rows, [&](const Attendee& row) { return row.id != mal.id; });
      ASSERT_EQ(rows.size(), 2u);
      EXPECT_EQ(std::tie(rows[0].admitted, rows[0].left, rows[0].end),
                std::tuple(false, let_in, Attendee::End::admitted));
      EXPECT_EQ(std::tie(rows[1].admitted, rows[1].arrived, rows[1].end),
                std::tuple(true, let_in, Attendee::End::present));
    }
  }
};

TEST_F(SlippedPastALock, IsMarkedOnlyUntilItIsAdmitted) {
  expect_its_mark_to_end_with({Verb::admit, mal.id.to_string()});
}

TEST_F(SlippedPastALock, OrUntilTheDoorIsOpened) {
  expect_its_mark_to_end_with({.verb = Verb::door, .door = DoorMode::open});
}

class FormerChair : public Doors {
 protected:
  FormerChair() {
    gather(mal);
    order(ada, Verb::appoint, mal);
  }
  std::vector<bool> admitted_in_each_visit() const {
    std::vector<bool> marks;
    for (const Attendee& row : ada.run->meeting.attendance()) {
      if (row.id == mal.id) marks.push_back(row.admitted);
    }
    return marks;
  }
};

TEST_F(FormerChair, IsMarkedInTheAttendanceIfServedAfterItsRemoval) {
  order(ada, Verb::dismiss, mal);
  cy.side = mal.side = 1;
  order(ada, Verb::remove, mal);
  pass(20s);
  ASSERT_EQ(standing(mal, cy), Standing::admitted);
  heal();
  EXPECT_THAT(admitted_in_each_visit(), testing::ElementsAre(false));
}

TEST_F(FormerChair, OrIfItSlipsPastALock) {
  order(ada, Verb::dismiss, mal);
  leave(mal);
  pass(6min);
  let_mal_slip_past(kLock);
  EXPECT_THAT(admitted_in_each_visit(), testing::ElementsAre(true, false));
}

TEST_F(Doors, ARemovalThatCrossedAnAppointmentMarksNoVisitOfThatTerm) {
  gather(mal);
  order(ada, Verb::appoint, bo);
  bo.side = 1;
  order(bo, Verb::remove, mal);
  order(ada, Verb::appoint, mal);
  heal();
  expect_everywhere(mal, Standing::admitted);
  order(ada, Verb::dismiss, mal);
  pass(30s);
  expect_everywhere(mal, Standing::removed);
  EXPECT_THAT(ada.run->meeting.attendance(), testing::Each(testing::Field(&Attendee::admitted, true)));
}

TEST_F(UnseenMembers, AreShownToTheChairsWithWhoLetThemInAndGoWithThatMember) {
  bo.side = di.side = 1;
  pass(40s);
  gather(di);
  order(ada, kLock);
  heal();
  const std::vector<Person> people = ada.run->meeting.view(now).people;
  for (const Person& each : people)
    EXPECT_EQ(each.let_in_by, each.id == di.id ? std::optional{bo.id} : std::nullopt);
  for (const Duration wait : {0min, 5min}) {
    pass(wait);
    expect_everywhere(di, Standing::admitted);
  }
  order(ada, Verb::remove, bo);
  EXPECT_EQ(standing(di, cy), Standing::locked_out);
}

TEST_F(Doors, AdmittingThoseInDoubtLeavesOtherNewcomersWaiting) {
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  gather(mal);
  EXPECT_FALSE(act(ada, {.verb = Verb::admit, .all = true, .in_doubt = true}));
  expect_everywhere(mal, Standing::waiting);
}

TEST_F(Doors, ThoseWhoAreInStayThoughTheChairDiesBeforeItsRollHasLeft) {
  ASSERT_TRUE(act(ada, kLock));
  const Entry lock = *ada.log().find(kDoor);
  ada.run.reset();
  push(bo, lock);
  push(cy, lock);
  pass(60s, [&] { ASSERT_EQ(standing(bo, cy), Standing::admitted); });
  EXPECT_TRUE(cy.run->mesh.is_serving());
  gather(mal);
  expect_everywhere(mal, Standing::waiting);
}

class LostRoll : public Doors {
 protected:
  void lock_and_die() {
    ASSERT_TRUE(act(ada, kLock));
    const Entry lock = *ada.log().find(kDoor);
    ada.run.reset();
    push(bo, lock);
    push(cy, lock);
    pass(30s);
  }
};

TEST_F(LostRoll, ThoseWhoRestartAgreeWithThoseWhoRanOn) {
  gather(di);
  lock_and_die();
  stop(cy);
  stop(di);
  di.disk.clear();
  gather(cy, di, mal);
  pass(20s);
  for (const Laptop* each : {&bo, &cy, &di}) {
    expect_everywhere(*each, Standing::admitted);
    EXPECT_TRUE(each->run->mesh.is_serving()) << each->name;
  }
  expect_everywhere(mal, Standing::waiting);
}

TEST_F(LostRoll, AnotherChairStillHearsTheMembersOut) {
  order(ada, Verb::appoint, bo);
  const Date before = today() - 1000;
  lock_and_die();
  pass(200s);
  push(cy, badge_by(cy, mal.id, before));
  gather(mal);
  expect_everywhere(mal, Standing::waiting);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, ADeputyWhoAdmitsAllUndoesNoRemovalThatItHadMissed) {
  order(ada, Verb::appoint, bo);
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  leave(bo);
  order(ada, Verb::remove, mal);
  stop_all();
  gather(bo, mal, di);
  pass(30s);
  order(bo, {.verb = Verb::admit, .all = true});
  ASSERT_EQ(standing(mal, bo), Standing::admitted);
  gather(ada);
  expect_everywhere(mal, Standing::removed);
  EXPECT_EQ(standing(di, ada), Standing::admitted);
  for (const Laptop* chair : {&ada, &bo})
    EXPECT_THAT(chair->run->meeting.view(now).unsure_orders, testing::ElementsAre(HasSubstr("admission")));
}

TEST_F(Doors, TheOrganiserIsToldWhenItsDismissalHasUndoneALockAndANewLink) {
  order(ada, Verb::appoint, bo);
  gather(di);
  for (Laptop* each : {&ada, &cy}) leave(*each);
  order(bo, {Verb::new_link});
  order(bo, kLock);
  for (Laptop* each : {&bo, &di}) leave(*each);
  gather(ada, cy);
  order(ada, Verb::dismiss, bo);
  gather(di);
  EXPECT_THAT(ada.run->meeting.view(now).void_orders, testing::UnorderedElementsAre("the door", "the link"));
  order(ada, kLock);
  order(ada, {Verb::new_link});
  EXPECT_THAT(ada.run->meeting.view(now).void_orders, testing::IsEmpty());
}

}  // namespace
}  // namespace tidemesh::meeting
