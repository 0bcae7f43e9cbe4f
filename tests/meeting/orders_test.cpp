#include <ctime>

#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using testing::HasSubstr;

constexpr int64_t kMonth = 30 * static_cast<int64_t>(kDay);

using Muting = Room;

TEST_F(Muting, EverybodyLeavesAChairAsItWas) {
  gather(ada, bo, cy);
  order(ada, Verb::appoint, bo);
  order(ada, Verb::mute, bo);
  order(ada, {.verb = Verb::mute, .all = true});
  EXPECT_TRUE(is_muted(cy.log(), bo.id));
  EXPECT_FALSE(is_muted(cy.log(), ada.id));
  order(ada, {.verb = Verb::unmute, .all = true});
  EXPECT_FALSE(is_muted(cy.log(), bo.id));
  order(ada, {.verb = Verb::mute, .all = true});
  EXPECT_FALSE(is_muted(cy.log(), bo.id));
  EXPECT_TRUE(is_muted(cy.log(), cy.id));
}

TEST_F(Muting, NorBringsBackWhatWasOrderedBeforeItChaired) {
  gather(ada, bo, cy);
  order(ada, Verb::mute, bo);
  order(ada, {.verb = Verb::unmute, .all = true});
  order(ada, Verb::appoint, bo);
  order(ada, {.verb = Verb::mute, .all = true});
  EXPECT_FALSE(is_muted(cy.log(), bo.id));
}

TEST_F(Muting, NorIfItIsAppointedWhileAllAreMuted) {
  gather(ada, bo, cy);
  // Orders with one stamp fall in any order, so once would prove little.
  for (int round = 0; round < 8; ++round) {
    order(ada, Verb::mute, bo);
    order(ada, {.verb = Verb::unmute, .all = true});
    order(ada, {.verb = Verb::mute, .all = true});
    EXPECT_TRUE(is_muted(cy.log(), bo.id));
  }
  order(ada, Verb::appoint, bo);
  EXPECT_FALSE(is_muted(cy.log(), bo.id));
}

// It could be signed again by itself, and would then let that person speak.
TEST_F(Muting, EverybodyHidesNoOrderThatUnmutesAMember) {
  gather(ada, bo, cy);
  order(ada, Verb::mute, bo);
  order(ada, {.verb = Verb::unmute, .all = true});
  order(ada, {.verb = Verb::mute, .all = true});
  EXPECT_LT(cy.log().find({kTopic<Mute>, bo.id})->stamp, cy.log().find({kTopic<Mute>, kEverybody})->stamp);
}

class MutingAcrossACut : public Room {
 protected:
  MutingAcrossACut() {
    gather(ada, bo, cy, di);
    order(ada, Verb::appoint, bo);
    order(ada, Verb::appoint, cy);
    pass(5s);
  }
  // Bo mutes Cy, and Ada then gives these orders about everybody without having heard of that.
  void cross(const std::vector<Verb>& verbs) {
    bo.side = cy.side = 1;
    order(bo, Verb::mute, cy);
    for (const Verb verb : verbs) order(ada, {.verb = verb, .all = true});
    bo.side = cy.side = 0;
    pass(15s);
  }
  void expect_muted(bool muted) const {
    for (const Laptop* at : {&ada, &bo, &cy, &di}) EXPECT_EQ(is_muted(at->log(), cy.id), muted) << at->name;
  }
};

TEST_F(MutingAcrossACut, NoOrderAboutEverybodyLiftsAMuteThatItHadNotHeardOf) {
  for (const auto& verbs : {std::vector{Verb::unmute}, {Verb::mute}, {Verb::unmute, Verb::mute}}) {
    cross(verbs);
    expect_muted(true);
    EXPECT_EQ(ada.run->meeting.view(now).unsure_orders.size(), verbs.back() == Verb::unmute ? 1u : 0u);
    order(ada, {.verb = Verb::unmute, .all = true});
    expect_muted(false);
    EXPECT_THAT(ada.run->meeting.view(now).unsure_orders, testing::IsEmpty());
  }
}

TEST_F(MutingAcrossACut, NorDoesAnUnmutingByNameLiftAMutingOfAllThatItHadNotHeardOf) {
  bo.side = di.side = 1;
  order(ada, {.verb = Verb::mute, .all = true});
  order(bo, Verb::unmute, di);
  bo.side = di.side = 0;
  pass(15s);
  EXPECT_TRUE(is_muted(cy.log(), di.id));
  EXPECT_EQ(bo.run->meeting.view(now).unsure_orders.size(), 1u);
}

using Spotlighting = Room;

TEST_F(Spotlighting, LiftsAnEarlierBarOnlyWhileItLasts) {
  gather(ada, bo, cy);
  const Action bar{.verb = Verb::camera, .who = bo.id.to_string(), .place = Place::barred};
  order(ada, bar);
  order(ada, Verb::spotlight, bo);
  EXPECT_EQ(place_of(cy.log(), bo.id), Place::line);
  order(ada, Verb::spotlight, cy);
  EXPECT_EQ(place_of(cy.log(), bo.id), Place::barred);
  ASSERT_TRUE(act(ada, {Verb::spotlight, bo.id.to_string()}));
  order(ada, bar);
  EXPECT_EQ(place_of(cy.log(), bo.id), Place::barred);
}

class WrongDate : public Room {
 protected:
  // Bo has been appointed, and chairs a call that Ada misses.
  void meet_without_ada(int64_t bo_ahead_ms) {
    gather(ada, bo, cy, mal);
    order(ada, Verb::appoint, bo);
    stop(bo);
    bo.ahead_ms = bo_ahead_ms;
    gather(bo);
    order(bo, {.verb = Verb::unmute, .all = true});
    stop(ada);
  }
  void expect_adas_removal_next_morning_to_win() {
    stop_all();
    gather(ada);
    order(ada, Verb::remove, mal);
    gather(bo, cy);
    expect_everywhere(mal, Standing::removed);
  }
};

TEST_F(WrongDate, InOneOrderDoesNotSpreadToOthers) {
  meet_without_ada(kMonth);
  stop(bo);
  bo.ahead_ms = 0;
  gather(bo);
  for (const Verb verb : {Verb::mute, Verb::unmute, Verb::admit}) order(bo, verb, mal);
  EXPECT_LE(bo.log().find({kTopic<Certificate>, mal.id})->stamp, today());
  expect_adas_removal_next_morning_to_win();
}

TEST_F(WrongDate, OfAnEarlierOrderDoesNotBeatOneGivenAlone) {
  meet_without_ada(kMonth);
  pass(1s);
  order(bo, Verb::admit, mal);
  expect_adas_removal_next_morning_to_win();
}

TEST_F(WrongDate, InLettersThatWaitedWhileAChairSleptDoesNotMakeItsOrderLose) {
  gather(ada, bo, cy, di, mal);
  order(ada, Verb::appoint, bo);
  ada.asleep = true;
  pass(60s);
  order(bo, Verb::admit, mal);
  for (Laptop* each : {&bo, &cy, &di, &mal}) stop(*each);
  pass(60s);
  ada.asleep = false;
  pass(8s);
  order(ada, Verb::remove, mal);
  gather(bo, cy);
  pass(30s);
  expect_everywhere(mal, Standing::removed);
}

// Ada's machine is suspended for a minute, which only its wall clock shows. Meanwhile Bo admits Mal, and all
// go.
class Suspended : public WrongDate {
 protected:
  void SetUp() override {
    gather(ada, bo, cy, di, mal);
    order(ada, Verb::appoint, bo);
    ada.asleep = true;
    pass(1s);
    for (Laptop* each : {&bo, &cy, &di, &mal}) stop(*each);
    bo.ahead_ms = cy.ahead_ms = 60'000;
    append_record(bo.disk, key, signed_by(bo, today() + 50'000, Certificate{mal.id, "Mal", today() + kDay}));
  }
  void wake_and_expect_a_removal_to_win() {
    ada.run->meeting.set_date(now, today() + 60'000);
    ada.asleep = false;
    pass(8s);
    order(ada, Verb::remove, mal);
    gather(bo, cy);
    pass(30s);
    expect_everywhere(mal, Standing::removed);
  }
};

TEST_F(Suspended, AChairDoesNotDateItsOrdersBeforeThat) {
  ada.socket.clear();
  wake_and_expect_a_removal_to_win();
}

TEST_F(Suspended, NorByTheLettersThatWaitedMeanwhile) { wake_and_expect_a_removal_to_win(); }

TEST_F(WrongDate, OfAChairWhoIsAloneDoesNotMakeItsOrderLose) {
  meet_without_ada(0);
  order(bo, Verb::admit, mal);
  ada.ahead_ms = -kMonth;
  expect_adas_removal_next_morning_to_win();
}

TEST_F(WrongDate, OfOneChairDoesNotDecideBetweenOrdersFromTwoSidesOfACut) {
  gather(ada, bo, cy, di, mal);
  order(ada, Verb::appoint, bo);
  for (const int64_t ahead_ms : {kMonth, -kMonth, int64_t{7'200'000}}) {
    for (const bool bo_is_later : {false, true}) {
      bo.run->meeting.set_date(now, today() + static_cast<Date>(ahead_ms));
      pass(5s);
      bo.side = di.side = 1;
      order(bo_is_later ? ada : bo, {.verb = Verb::title, .text = "earlier"});
      pass(2s);
      order(bo_is_later ? bo : ada, {.verb = Verb::title, .text = "later"});
      bo.side = di.side = 0;
      pass(10s);
      EXPECT_EQ(cy.run->meeting.view(now).title, "later") << ahead_ms << bo_is_later;
    }
  }
}

TEST_F(WrongDate, OfOneChairDoesNotMakeAnOrderByNameBeatALaterOneAboutEverybody) {
  gather(ada, bo, cy, di, mal);
  order(ada, Verb::appoint, bo);
  stop(bo);
  bo.ahead_ms = 7'200'000;
  bo.side = 1;
  start(bo);
  pass(10s);
  order(bo, Verb::mute, cy);
  pass(2s);
  order(ada, Verb::unmute, cy);
  pass(2s);
  order(ada, {.verb = Verb::mute, .all = true});
  bo.side = 0;
  pass(20s);
  EXPECT_TRUE(is_muted(di.log(), cy.id));
}

TEST_F(WrongDate, OfAnEarlierOrderAboutEverybodyDoesNotTurnAMuteRound) {
  gather(ada, bo, cy, di, mal);
  order(ada, Verb::appoint, bo);
  stop(bo);
  bo.ahead_ms = 60'000;
  bo.side = 1;
  start(bo);
  pass(10s);
  order(bo, {.verb = Verb::unmute, .all = true});
  pass(40s);
  order(bo, Verb::unmute, cy);
  pass(8s);
  order(ada, Verb::mute, cy);
  pass(14s);
  bo.side = 0;
  pass(20s);
  EXPECT_TRUE(is_muted(di.log(), cy.id));
}

TEST_F(WrongDate, OfThoseWhoHaveBeenRemovedNoLongerCounts) {
  di.ahead_ms = mal.ahead_ms = kMonth;
  gather(ada, di, mal);
  for (const Laptop* liar : {&di, &mal}) order(ada, Verb::remove, *liar);
  order(ada, {.verb = Verb::title, .text = "Ours"});
  EXPECT_LE(ada.log().find({kTopic<Title>})->stamp, today());
}

TEST_F(WrongDate, OfManyMadeUpMembersDoesNotOutvoteAnotherChair) {
  gather(ada, bo);
  order(ada, Verb::appoint, bo);
  for (int count = 0; count < 20; ++count) {
    Laptop& liar = laptop("Liar");
    liar.ahead_ms = kMonth;
    start(liar);
  }
  pass(10s);
  for (int round = 0; round < 10; ++round) {
    order(ada, {.verb = Verb::title, .text = "Ours"});
    ASSERT_LE(ada.log().find({kTopic<Title>})->stamp, today());
    pass(1s);
  }
}

TEST_F(WrongDate, OfAChairDoesNotMakeItsCertificatesExpireAtOnce) {
  ada.ahead_ms = -2 * kMonth;
  gather(ada, bo, cy);
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  gather(di);
  order(ada, Verb::admit, di);
  pass(3s);
  expect_everywhere(di, Standing::admitted);
}

TEST_F(WrongDate, OfAChairDoesNotLetLastWeeksVisitorPassTheLock) {
  gather(ada, bo, cy, mal);
  stop_all();
  now += 7 * 24h;
  ada.ahead_ms = -kMonth;
  gather(ada, bo, cy);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  expect_everywhere(mal, Standing::locked_out);
}

TEST_F(WrongDate, OfItsOwnDoesNotMakeANodeTakeACertificateForExpired) {
  gather(ada, bo, cy);
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  di.ahead_ms = 2 * kMonth;
  gather(di);
  order(ada, Verb::admit, di);
  pass(20s);
  EXPECT_EQ(di.run->meeting.standing(now), Standing::admitted);
}

class ExpiredCertificate : public Room {
 protected:
  // Mal has come in by one, and it has run out.
  void SetUp() override {
    gather(ada, bo, cy, di);
    order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
    gather(mal);
    order(ada, {.verb = Verb::admit, .who = "Mal", .days = 1});
    stop_all();
    now += 48h;
    di.ahead_ms = -kMonth;
  }
};

TEST_F(ExpiredCertificate, IsNotHonouredByANodeWhoseClockIsSlow) {
  gather(ada, bo, cy, di);
  pass(10s);
  expect_everywhere(mal, Standing::waiting);
}

TEST_F(ExpiredCertificate, NorIfNoChairIsThere) {
  gather(di, mal);
  pass(10s);
  EXPECT_EQ(standing(mal, di), Standing::waiting);
}

TEST_F(ExpiredCertificate, NorIfItsHolderLiesAndMostRegularsDoNot) {
  Laptop& fay = laptop("Fay");
  gather(ada);
  for (const Laptop* regular : {&bo, &cy, &fay})
    order(ada, {.verb = Verb::admit, .who = regular->id.to_string(), .text = regular->name});
  gather(bo, cy, fay);
  stop_all();
  mal.ahead_ms = -kMonth;
  gather(bo, cy, fay, di, mal);
  pass(10s);
  EXPECT_EQ(standing(mal, di), Standing::waiting);
}

// Di hears exactly what it would have heard a month ago, when it had to let Mal in.
TEST_F(ExpiredCertificate, DISABLED_NorIfItsHolderLiesAndNobodyElseIsThere) {
  mal.ahead_ms = -kMonth;
  gather(di, mal);
  pass(10s);
  EXPECT_EQ(standing(mal, di), Standing::waiting);
}

TEST_F(ExpiredCertificate, IsSaidToRestOnAnUnconfirmedDateUntilAChairComes) {
  mal.ahead_ms = -kMonth;
  gather(di, mal);
  pass(10s);
  EXPECT_TRUE(di.run->meeting.view(now).date_is_unconfirmed);
  gather(ada, bo, cy);
  pass(10s);
  EXPECT_FALSE(di.run->meeting.view(now).date_is_unconfirmed);
}

// Bo, Cy and Mal are vouched for, and no chair is there.
class GoodCertificate : public Room {
 protected:
  void SetUp() override {
    gather(ada, bo, cy, mal);
    for (const Laptop* each : {&bo, &cy, &mal}) order(ada, Verb::admit, *each);
    stop_all();
  }
  bool is_honoured_at_cy() {
    pass(10s);
    return cy.run->meeting.vouched_name(cy.id) != nullptr;
  }
};

// Each receives what it would a year later, from a liar and with a clock that is a year slow.
TEST_F(GoodCertificate, LetsItsHolderInBeforeAnyChairHasCome) {
  now += 24h;
  gather(ada, bo);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  stop_all();
  gather(bo, cy);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(GoodCertificate, IsNotEndedByOneMemberWhoseClockIsAhead) {
  mal.ahead_ms = 12 * kMonth;
  gather(mal, cy);
  EXPECT_TRUE(is_honoured_at_cy());
  gather(bo);
  EXPECT_TRUE(is_honoured_at_cy());
}

// Cy's clock reads the same as in the next test, and it is told the same. But here a year has really passed.
TEST_F(GoodCertificate, IsEndedByMostOfTheRegularsWhenTheyAreRight) {
  now += 360 * 24h;
  cy.ahead_ms = -12 * kMonth;
  gather(bo, mal, cy);
  EXPECT_FALSE(is_honoured_at_cy());
}

// Cy cannot tell that from two who are right while its own clock is slow.
TEST_F(GoodCertificate, DISABLED_NorByMostOfTheRegulars) {
  bo.ahead_ms = mal.ahead_ms = 12 * kMonth;
  gather(bo, mal, cy);
  EXPECT_TRUE(is_honoured_at_cy());
}

TEST_F(GoodCertificate, IsSaidToRestOnAnUnconfirmedDateIfMostRegularsAreAhead) {
  bo.ahead_ms = mal.ahead_ms = 12 * kMonth;
  gather(bo, mal, cy);
  EXPECT_TRUE(cy.run->meeting.view(now).date_is_unconfirmed);
}

TEST_F(WrongDate, OfAHolderThatKnowsBetterDoesNotShutItOutAtANewcomer) {
  gather(ada, bo, cy);
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  di.ahead_ms = 2 * kMonth;
  gather(di);
  order(ada, Verb::admit, di);
  pass(20s);
  stop(cy);
  cy.side = di.side = 1;
  gather(cy);
  EXPECT_EQ(standing(di, cy), Standing::admitted);
}

TEST_F(ExpiredCertificate, IsNotRevivedByMembersWhoLieAboutTheDate) {
  bo.ahead_ms = mal.ahead_ms = -kMonth;
  gather(cy, bo, di, mal);
  pass(10s);
  EXPECT_EQ(standing(mal, cy), Standing::waiting);
}

TEST_F(WrongDate, OfAChairDoesNotUndoWhatItLaterOrdersAgainInCompany) {
  gather(ada, bo, cy, di, mal);
  order(ada, Verb::appoint, bo);
  bo.ahead_ms = kMonth;
  for (Laptop* chair : {&bo, &ada}) {
    stop_all();
    gather(*chair);
    order(*chair, chair == &bo ? Verb::remove : Verb::admit, mal);
  }
  stop_all();
  gather(bo, cy, di);
  order(bo, Verb::remove, mal);
  gather(ada);
  pass(10s);
  expect_everywhere(mal, Standing::removed);
}

// Bo and then Ada give an order, each alone, and are started again before they meet.
class LoneOrders : public Room {
 protected:
  void SetUp() override {
    gather(ada, bo, cy, di, mal);
    order(ada, Verb::appoint, bo);
    stop_all();
  }
  void give_alone(Laptop& chair, const Action& action) {
    gather(chair);
    order(chair, action);
    stop_all();
  }
  void meet() {
    gather(cy, di, ada, bo);
    pass(10s);
  }
  // Nothing but their dates tells which was the later.
  void expect_title_or_a_warning(const std::string& later, bool dates_are_right) {
    EXPECT_THAT(unsure(ada, now), testing::ElementsAre("the title"));
    EXPECT_EQ(cy.run->meeting.view(now).title, ada.run->meeting.view(now).title);
    EXPECT_TRUE(!dates_are_right || cy.run->meeting.view(now).title == later);
    order(ada, {.verb = Verb::title, .text = later});
    EXPECT_EQ(cy.run->meeting.view(now).title, later);
    EXPECT_THAT(unsure(ada, now), testing::IsEmpty());
  }
  static std::vector<std::string> unsure(Laptop& at, Instant now) {
    return at.run->meeting.view(now).unsure_orders;
  }
};

TEST_F(LoneOrders, AreToldAsCrossedWhicheverClockIsWrongAndWhicheverWay) {
  for (const int64_t ahead_ms : {int64_t{0}, -kMonth, kMonth}) {
    for (const bool bo_is_later : {true, false}) {
      bo.ahead_ms = ahead_ms;
      give_alone(bo_is_later ? ada : bo, {.verb = Verb::title, .text = "earlier"});
      give_alone(bo_is_later ? bo : ada, {.verb = Verb::title, .text = "later"});
      meet();
      expect_title_or_a_warning("later", ahead_ms == 0);
      stop_all();
      now += 31 * 24h;
    }
  }
}

TEST_F(LoneOrders, SoAreThreeOfWhichTwoClocksAreAhead) {
  gather(ada, bo, cy, di, mal);
  order(ada, Verb::appoint, mal);
  stop_all();
  bo.ahead_ms = kMonth;
  mal.ahead_ms = 2 * kMonth;
  std::array turns{&ada, &bo, &mal};
  std::ranges::sort(turns);
  do {
    for (Laptop* chair : turns) give_alone(*chair, {.verb = Verb::title, .text = chair->name});
    gather(cy, di, ada, bo, mal);
    pass(20s);
    expect_title_or_a_warning(turns[2]->name, false);
    stop_all();
    now += 62 * 24h;
  } while (std::ranges::next_permutation(turns).found);
}

// Stamps on that subject only count until the wrong date has passed.
TEST_F(LoneOrders, TheLaterWinsAfterAWrongDateThatBothKnowOf) {
  bo.ahead_ms = kMonth;
  give_alone(bo, {.verb = Verb::title, .text = "wrong"});
  bo.ahead_ms = 0;
  meet();
  stop_all();
  for (const auto& [first, second] : {std::pair{&ada, &bo}, {&bo, &ada}}) {
    for (const char* text : {"early", "earlier"}) give_alone(*first, {.verb = Verb::title, .text = text});
    give_alone(*second, {.verb = Verb::title, .text = "later"});
    meet();
    EXPECT_EQ(cy.run->meeting.view(now).title, "later") << first->name;
    stop_all();
  }
}

TEST_F(LoneOrders, SoDoesThatOfTwoWhoEachHaveCompany) {
  bo.ahead_ms = kMonth;
  give_alone(bo, {.verb = Verb::title, .text = "wrong"});
  bo.ahead_ms = 0;
  meet();
  for (const auto& [first, second] : {std::pair{&ada, &bo}, {&bo, &ada}, {&ada, &bo}, {&bo, &ada}}) {
    bo.side = di.side = 1;
    pass(10s);
    order(*first, {.verb = Verb::title, .text = "earlier"});
    pass(10s);
    order(*second, {.verb = Verb::title, .text = "later"});
    bo.side = di.side = 0;
    pass(60s);
    EXPECT_EQ(cy.run->meeting.view(now).title, "later") << first->name;
  }
}

TEST_F(LoneOrders, AreToldAsCrossedThoughTheWrongDateHasPassedWhenTheyMeet) {
  bo.ahead_ms = kHour;
  give_alone(bo, {.verb = Verb::title, .text = "earlier"});
  give_alone(ada, {.verb = Verb::title, .text = "later"});
  bo.ahead_ms = 0;
  now += 2h;
  meet();
  expect_title_or_a_warning("later", false);
}

TEST_F(LoneOrders, TheLaterWinsIfTheChairWithTheWrongClockRunsOn) {
  bo.ahead_ms = kMonth;
  bo.side = 1;
  gather(bo, ada, cy, di);
  order(bo, {.verb = Verb::title, .text = "earlier"});
  pass(10s);
  order(ada, {.verb = Verb::title, .text = "later"});
  bo.side = 0;
  pass(60s);
  expect_title_or_a_warning("later", true);
}

TEST_F(LoneOrders, ARemovalHoldsOverAnAdmissionThatMissedItWhateverTheirDates) {
  give_alone(ada, {Verb::remove, mal.id.to_string()});
  give_alone(bo, {.verb = Verb::admit, .who = mal.id.to_string(), .text = "Mal"});
  meet();
  expect_everywhere(mal, Standing::removed);
  EXPECT_THAT(unsure(ada, now), testing::ElementsAre(HasSubstr("admission")));
}

TEST_F(LoneOrders, ALockOfTheOtherChairsIsGivenAgainToo) {
  bo.ahead_ms = kMonth;
  give_alone(bo, {.verb = Verb::door, .door = DoorMode::open});
  give_alone(ada, {.verb = Verb::door, .door = DoorMode::locked});
  meet();
  EXPECT_EQ(door_mode(cy.log()), DoorMode::locked);
}

TEST_F(LoneOrders, OnceTheClockIsPutRightTheSaferWinsAndTheChairsAreTold) {
  for (const bool bo_removes : {true, false}) {
    bo.ahead_ms = kMonth;
    give_alone(bo,
               {.verb = bo_removes ? Verb::remove : Verb::admit, .who = mal.id.to_string(), .text = "Mal"});
    give_alone(ada,
               {.verb = bo_removes ? Verb::admit : Verb::remove, .who = mal.id.to_string(), .text = "Mal"});
    bo.ahead_ms = 0;
    meet();
    expect_everywhere(mal, Standing::removed);
    for (Laptop* chair : {&ada, &bo})
      EXPECT_THAT(unsure(*chair, now), testing::ElementsAre(HasSubstr("admission")));
    order(bo, {.verb = Verb::admit, .who = mal.id.to_string(), .text = "Mal"});
    pass(10s);
    expect_everywhere(mal, Standing::admitted);
    EXPECT_THAT(unsure(ada, now), testing::IsEmpty());
    stop_all();
    now += 31 * 24h;
  }
}

TEST_F(LoneOrders, OneThatAnswersAnotherWinsWhateverItsDate) {
  gather(ada, bo, cy);
  order(ada, Verb::remove, mal);
  stop_all();
  bo.ahead_ms = kMonth;
  give_alone(bo, {.verb = Verb::admit, .who = mal.id.to_string(), .text = "Mal"});
  bo.ahead_ms = 0;
  meet();
  expect_everywhere(mal, Standing::admitted);
  EXPECT_THAT(unsure(ada, now), testing::IsEmpty());
}

using Naming = Room;

TEST_F(Naming, AStrangerIsNotTakenForSomebodyWhoIsAway) {
  gather(ada, bo, cy);
  order(ada, Verb::admit, bo);
  bo.run->meeting.leave(now);
  stop(bo);
  pass(40s);
  Laptop& inside = laptop("Bo");
  gather(inside);
  for (const Verb verb : {Verb::appoint, Verb::admit, Verb::remove})
    EXPECT_FALSE(act(ada, {verb, "Bo"})) << static_cast<int>(verb);

  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  Laptop& unknown = laptop("Eve");
  Laptop& by_prefix = laptop(bo.id.to_string().substr(0, 8));
  gather(unknown, by_prefix);
  EXPECT_FALSE(act(ada, {Verb::appoint, "Eve"}));
  EXPECT_FALSE(act(ada, {Verb::appoint, by_prefix.name}));
  order(ada, {Verb::admit, "Eve"});
  order(ada, {Verb::appoint, "Eve"});
}

TEST_F(Naming, SomebodyWhoWasRemovedCannotComeBackUnderAnotherName) {
  gather(ada, cy, mal);
  order(ada, Verb::remove, mal);
  stop(mal);
  mal.name = "Bo";
  mal.disk.clear();
  gather(mal);
  EXPECT_FALSE(act(ada, {Verb::admit, "Bo"}));
  order(ada, {Verb::admit, "Mal"});
}

using Rolls = Room;

// The first makes up 60,000 keys, each of which gives badges in its turn.
std::vector<Entry> made_up_badges(const Key& meeting, const PeerId& first, Date date) {
  std::vector<Entry> entries;
  for (uint64_t number = 0; number < 2000; ++number) {
    Badges batch{1, RunTag{1}, date, {}, {{veil_of(meeting, stranger(number)), 1}}};
    for (Random random{number}; batch.given.size() < Badges::kMostGiven;) {
      batch.given.push_back({{}, 1});
      std::ranges::generate(batch.given.back().name, std::ref(random));
    }
    entries.push_back(entry_by(number == 0 ? first : stranger(number - 1), 2, batch));
  }
  return entries;
}

TEST_F(Rolls, SomebodyWhoOnlyEverWaitedIsOnNone) {
  gather(ada, bo);
  order(ada, {Verb::new_link});
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  mal.ticket = ada.run->meeting.ticket();
  gather(mal);
  order(ada, {Verb::new_link});
  order(ada, {.verb = Verb::door, .door = DoorMode::open});
  expect_everywhere(mal, Standing::waiting);
}

TEST_F(Rolls, ANewLinkStrandsNobodyWhoFirstCameWhileTheChairWasAway) {
  gather(ada, bo);
  stop(ada);
  gather(cy);
  stop_all();
  gather(ada);
  const Result<EntryId> alone = act(ada, {Verb::new_link});
  ASSERT_FALSE(alone);
  EXPECT_THAT(alone.error().message, HasSubstr("another member"));
  gather(bo);
  order(ada, {Verb::new_link});
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Rolls, NorWhileTheChairIsStillFetchingTheBadgesHoweverLongThatTakes) {
  gather(ada, bo);
  stop_all();
  for (uint32_t run = 1; run <= 1000; ++run) {
    for (const Laptop* visitor : {&bo, &cy, &di, &mal})
      append_record(bo.disk, key, signed_by(*visitor, today() + run, Register{{}, {4, veil_of(key, bo.id)}}));
  }
  gather(bo, ada);
  pass(30s);
  ASSERT_NE(ada.log().hash(Section::badges), bo.log().hash(Section::badges));
  EXPECT_FALSE(act(ada, {Verb::new_link}));
  pass(200s);
  order(ada, {Verb::new_link});
}

TEST_F(Rolls, AKeyThatNeverCameIsOnNoneWhateverARemovedMemberSignedForIt) {
  gather(ada, bo);
  order(ada, {Verb::new_link});
  mal.ticket = ada.run->meeting.ticket();
  gather(mal);
  Laptop& planted = laptop("Eve");
  push(mal, signed_by(planted, today(), Visit{RunTag{1}, "Eve", today()}));
  push(mal, signed_by(planted, today(), make_ticket(*mal.ticket, planted.id)));
  pass(1s);
  EXPECT_FALSE(act(ada, {Verb::appoint, "Eve"}));
  for (const Laptop* author : {&mal, &planted}) push(mal, badge_by(*author, planted.id, today()));
  pass(5s);
  order(ada, Verb::remove, mal);
  stop(mal);
  order(ada, {Verb::new_link});
  expect_everywhere(planted, Standing::waiting);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  expect_everywhere(planted, Standing::locked_out);
}

TEST_F(Rolls, NorIfItWasPlantedInTimeForAnEarlierLink) {
  gather(ada, bo, cy, mal);
  stop(cy);
  Laptop& planted = laptop("Eve");
  push(mal, badge_by(mal, planted.id, today()));
  push(mal, badge_by(mal, cy.id, today(), 201));
  pass(5s);
  order(ada, {Verb::new_link});
  order(ada, Verb::remove, mal);
  stop(mal);
  order(ada, {Verb::new_link});
  expect_everywhere(planted, Standing::waiting);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Rolls, AFloodOfBadgesThatIsStillComingNeedNotHoldUpANewLink) {
  gather(ada, bo, mal);
  stop_all();
  for (uint64_t number = 0; number < 4000; ++number)
    append_record(mal.disk, key, Entry::sign(Identity{stranger(number).key}, key, today(), Register{}));
  gather(mal, ada);
  EXPECT_THAT(act(ada, {Verb::new_link}).error().message, HasSubstr("--now"));
  order(ada, {.verb = Verb::new_link, .at_once = true});
  expect_everywhere(bo, Standing::admitted);
}

TEST_F(Rolls, AFloodOfBadgesStrandsNobodyWhomNoChairSaw) {
  gather(ada, bo);
  stop(ada);
  gather(cy);
  stop_all();
  for (uint64_t number = 0; number < 8200; ++number)
    append_record(bo.disk, key, entry_by(stranger(number), kDay, Badges{1, RunTag{1}, today()}));
  ada.disk = bo.disk;
  gather(ada, bo);
  order(ada, {Verb::new_link});
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Rolls, NorDoMadeUpVisitorsWhoOverflowTheRoll) {
  gather(ada, bo, mal);
  stop(ada);
  pass(40s);
  gather(cy);
  stop_all();
  for (const Entry& entry : made_up_badges(key, mal.id, today())) append_record(bo.disk, key, entry);
  ada.disk = bo.disk;
  gather(ada, bo);
  order(ada, {Verb::new_link});
  EXPECT_EQ(standing(cy, ada), Standing::admitted);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  EXPECT_EQ(standing(cy, ada), Standing::admitted);
}

TEST_F(Rolls, NoneShowsAnId) {
  gather(ada, bo, cy);
  order(ada, Verb::appoint, bo);
  order(ada, Verb::dismiss, bo);
  order(ada, {Verb::new_link});
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  size_t pages = 0;
  for (const auto& [id, order] : cy.log().by_id(Section::orders)) {
    pages += order->as<Roll>() || order->as<Dismissal>();
    const Bytes bytes = encode(Pushed{*order});
    EXPECT_TRUE(std::ranges::search(bytes, std::span{cy.id.key}.subspan(2, 8)).empty());
  }
  EXPECT_EQ(pages, 3u);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Rolls, ThoseOfAnOlderLogStillCountAndPassIntoTheNext) {
  gather(ada);
  stop(ada);
  const RollPage plain{.listed = {fingerprint_of(cy.id)}};
  append_record(ada.disk, key, entry_by(ada.id, 1, OldLink{kBo.id(), plain}));
  gather(ada);
  for (int link = 0; link < 3; ++link, order(ada, {.verb = Verb::new_link, .at_once = true})) {
    EXPECT_EQ(standing(cy, ada), Standing::admitted);
    EXPECT_EQ(standing(di, ada), Standing::waiting);
  }
}

// The node's one thread does this whenever an entry has come to a full log.
TEST(Badges, MadeUpOnesHoldUpNoFrameAndHideNoneOfAChairs) {
  Log log = founded_log();
  offer(log,
        entry_by(kAda.id(), 1, Register{{}, {veil_of(log.key(), kBo.id()), veil_of(log.key(), kCy.id())}}));
  std::vector<Entry> entries = made_up_badges(log.key(), kBo.id(), kToday);
  const Entry last = entries.back();
  entries.pop_back();
  for (const Entry& entry : entries) offer(log, entry);
  const std::clock_t before = std::clock();
  offer(log, last);
  log.tidy();
  EXPECT_EQ(log.credit_of(kCy.id()), kFullCredit);
  EXPECT_EQ(log.credit_of(stranger(1999)), 1u);
  EXPECT_LT(std::clock() - before, CLOCKS_PER_SEC / 1000);
}

// The yardstick is a tree of those names, so a slow or busy machine makes no difference.
TEST_F(Rolls, MadeUpBadgesDoNotMakeALockSlow) {
  gather(ada, bo);
  std::vector<Fingerprint> names;
  for (const Entry& entry : made_up_badges(key, bo.id, today())) {
    for (const Badges::Given& given : entry.as<Badges>()->given) names.push_back(given.name);
    offer(const_cast<Log&>(ada.log()), entry);
  }
  const auto least_time_for = [](const auto& work) {
    std::clock_t least = std::numeric_limits<std::clock_t>::max();
    for (int tries = 0; tries < 5; ++tries) {
      const std::clock_t before = std::clock();
      work();
      least = std::min(least, std::clock() - before);
    }
    return least;
  };
  const std::clock_t tree =
      least_time_for([&] { EXPECT_EQ(std::set(names.begin(), names.end()).size(), names.size()); });
  const std::clock_t lock = least_time_for(
      [&] { EXPECT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::locked, .at_once = true})); });
  EXPECT_LE(lock, 2 * tree);
}

TEST_F(Rolls, ABadgeDatedAheadPassesNoLockOnALaterDay) {
  gather(ada, bo, mal);
  push(mal, badge_by(mal, mal.id, today() + 3650 * kDay));
  pass(1s);
  stop_all();
  now += 48h;
  gather(ada, bo);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  expect_everywhere(mal, Standing::locked_out);
}

TEST_F(Rolls, TheWordOfThoseWhoWereSeenCountsThoughTheyAreAllAway) {
  Laptop& newcomer = laptop("Eve");
  gather(ada, bo, mal);
  stop_all();
  gather(bo, cy);
  stop_all();
  gather(cy, di);
  gather(mal);
  stop_all();
  gather(ada, mal, newcomer);
  order(ada, Verb::remove, mal);
  order(ada, {Verb::new_link});
  for (const Laptop* each : {&bo, &cy, &di}) expect_everywhere(*each, Standing::admitted);
}

TEST_F(Rolls, ThoseWhoseVisitsAreInAnOlderLogStillHaveBeenIn) {
  append_record(ada.disk, key, signed_by(cy, today() - kDay, Visit{RunTag{1}, "Cy", today() - kDay}));
  gather(ada, bo);
  stop(ada);
  gather(ada);
  order(ada, {Verb::new_link});
  expect_everywhere(cy, Standing::admitted);
}

TEST(SavedLog, ADamagedFoundingOrAppointmentCostsNoOtherOrder) {
  const Key key = Log{kSecret}.key();
  const std::vector<Entry> entries{Entry::sign(kOrganiser, key, 0, founding_of(kOrganiserKey)),
                                   Entry::sign(kOrganiser, key, 1, Appointment{kAda.id()}),
                                   Entry::sign(kOrganiser, key, 2, Appointment{kBo.id()}),
                                   Entry::sign(kAda, key, 3, Removal{kCy.id()}),
                                   Entry::sign(kBo, key, 4, Door{DoorMode::locked})};
  Bytes file;
  for (const Entry& entry : entries) append_record(file, key, entry);
  for (size_t place = 0; place < file.size(); ++place) {
    Bytes damaged = file;
    damaged[place] ^= 1;
    Log log{kSecret};
    load_records(damaged, log);
    ASSERT_EQ(log.by_id(Section::orders).size(), entries.size() - 1) << place;
    for (const Entry& entry : entries) offer(log, entry);
    ASSERT_EQ(log.by_id(Section::orders).size(), entries.size()) << place;
  }
}

TEST(SavedLog, ARecordThatAMemberHidInsideAnotherGivesNoOrderWhenThatIsDamaged) {
  const Key key = Log{kSecret}.key();
  Entry forged = Entry::sign(kBo, key, 1, Appointment{kBo.id()});
  forged.author = kOrganiser.id();
  Bytes hidden;
  append_record(hidden, key, forged);
  append_record(hidden, key, Entry::sign(kCy, key, 2, Removal{kBo.id()}));
  hidden.resize(hidden.size() + sizeof(Fingerprint));
  RollPage roll{.veiled = true};  // so that it is signed as it is
  for (Reader in{hidden}; in.rest().size() >= sizeof(Fingerprint);) in.fill(roll.listed.emplace_back());

  Bytes file;
  append_record(file, key, Entry::sign(kOrganiser, key, 0, founding_of(kOrganiserKey)));
  const size_t carrier = file.size();
  append_record(file, key, Entry::sign(kAda, key, 3, Door{DoorMode::open, roll}));
  file[carrier + 5] ^= 1;
  Log log{kSecret};
  load_records(file, log);
  EXPECT_EQ(log.by_id(Section::orders).size(), 1u);
}

}  // namespace
}  // namespace tidemesh::meeting
