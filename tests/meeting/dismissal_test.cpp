#include <random>

#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

// Ada organises, and Bo is her deputy.
class Dismissing : public Room {
 protected:
  Dismissing() {
    gather(ada, bo, cy, di, mal);
    order(ada, Verb::appoint, bo);
  }
  void heal() {
    for (Laptop* each : {&ada, &bo, &cy, &di, &mal}) each->side = 0;
  }
  // Straight onto every disk, past the limit on orders.
  void give_bo_a_long_past() {
    stop_all();
    for (uint64_t number = 0; number < 620; ++number) {
      const Body body = number < 20 ? Body{Removal{stranger(number)}}
                                    : Certificate{stranger(number), "Responder", kToday + kDay};
      const Entry entry = signed_by(bo, today() + number, body);
      for (Laptop* each : {&ada, &bo, &cy, &di, &mal}) append_record(each->disk, key, entry);
    }
    gather(ada, bo, cy, di, mal);
  }
  static size_t memberships_at(const Laptop& at) {
    return static_cast<size_t>(std::ranges::distance(at.log().all<Certificate>()));
  }
};

TEST_F(Dismissing, ARemovalThatTheOrganiserHadYetToHearOfStaysAndNeverLapses) {
  ada.side = 1;
  order(bo, Verb::remove, mal);
  order(ada, Verb::dismiss, bo);
  EXPECT_FALSE(act(ada, {Verb::dismiss, "Bo"}));
  heal();
  pass(8s, [&] { ASSERT_EQ(standing(mal, cy), Standing::removed); });
  EXPECT_FALSE(cy.log().is_chair(bo.id));
  expect_everywhere(mal, Standing::removed);
  expect_same_orders(ada, bo, cy, di);

  stop_all();
  Laptop& newcomer = laptop("Eve");
  gather(cy, newcomer);
  expect_everywhere(mal, Standing::removed);
  gather(ada);
  order(ada, Verb::admit, mal);
  expect_everywhere(mal, Standing::admitted);
}

TEST_F(Dismissing, NorDoesItLapseAtAMemberWhoHeardOfItTooLateToWitness) {
  stop(di);
  stop(mal);
  ada.side = 1;
  order(bo, Verb::remove, mal);
  order(ada, Verb::dismiss, bo);
  start(di);
  pass(1s);
  const auto is_out = [&] { ASSERT_EQ(standing(mal, di), Standing::removed); };
  cy.asleep = true;
  push(bo, *ada.log().orders().chairs().entries_about(bo.id).back());
  pass(300ms, is_out);
  ASSERT_FALSE(di.log().is_chair(bo.id));
  cy.asleep = false;
  pass(5s, is_out);
}

// Cy has a copy of the organiser's key, and dismisses Bo beyond a cut. Ada dismisses him and appoints him
// again.
class TwoOrganisers : public Dismissing {
 protected:
  TwoOrganisers() {
    EXPECT_TRUE(cy.run->meeting.import_organiser_key(now, kOrganiserKey));
    pass(1s);
    cy.side = di.side = 1;
    order(cy, Verb::dismiss, bo);
    order(ada, Verb::dismiss, bo);
    order(ada, Verb::appoint, bo);
  }
  void expect_at_both(bool chairs, size_t warnings) {
    pass(10s);
    for (const Laptop* at : {&ada, &cy}) {
      EXPECT_EQ(at->log().is_chair(bo.id), chairs);
      EXPECT_EQ(at->run->meeting.view(now).unsure_orders.size(), warnings);
    }
  }
};

TEST_F(TwoOrganisers, WhoHaveEachAppointedAChairAgainHaveThatChair) {
  order(cy, Verb::appoint, bo);
  order(bo, {.verb = Verb::door, .door = DoorMode::locked});
  heal();
  expect_at_both(true, 0);
  EXPECT_EQ(door_mode(di.log()), DoorMode::locked);
  order(cy, Verb::dismiss, bo);
  expect_at_both(false, 0);
}

TEST_F(TwoOrganisers, AreToldOfADismissalThatHasCrossedAnAppointmentUntilOneDismissesAgain) {
  heal();
  expect_at_both(false, 1);
  order(ada, Verb::dismiss, bo);
  expect_at_both(false, 0);
}

TEST_F(TwoOrganisers, OrAppointsAgain) {
  heal();
  expect_at_both(false, 1);
  order(cy, Verb::appoint, bo);
  expect_at_both(true, 0);
}

TEST_F(Dismissing, SoDoesOneThatIsOnlyOnTheDiskOfSomebodyWhoComesTheNextDay) {
  stop(di);
  ada.side = di.side = 1;
  order(bo, Verb::remove, mal);
  stop_all();
  heal();
  gather(ada, di);
  order(ada, Verb::dismiss, bo);
  gather(cy);
  expect_everywhere(mal, Standing::removed);
  expect_same_orders(ada, cy, di);
}

TEST_F(Dismissing, SoDoesOneWhoseOnlyWitnessHearsOfTheDismissalAsItComesBackFromACut) {
  ada.side = di.side = 1;
  order(bo, Verb::remove, mal);
  stop(bo);
  stop(mal);
  order(ada, Verb::dismiss, bo);
  pass(20s);
  heal();
  pass(20s);
  expect_everywhere(mal, Standing::removed);
}

TEST_F(Dismissing, AnOrganiserWhoIsFirstInWaitsToHearWhatTheDeputyOrdered) {
  stop(ada);
  order(bo, {.verb = Verb::door, .door = DoorMode::locked});
  stop_all();
  gather(ada);
  EXPECT_FALSE(act(ada, {Verb::dismiss, "Bo"}));
  gather(cy);
  order(ada, Verb::dismiss, bo);
  EXPECT_EQ(door_mode(cy.log()), DoorMode::locked);
}

TEST_F(Dismissing, NoneOfSixHundredOrdersLapsesAndAllGetTheDismissalInASecond) {
  give_bo_a_long_past();
  ASSERT_TRUE(act(ada, {Verb::dismiss, "Bo"}));
  const auto all_stand = [&] { ASSERT_EQ(memberships_at(cy), 620u); };
  pass(1s, all_stand);
  EXPECT_FALSE(cy.log().is_chair(bo.id));
  pass(40s, all_stand);
  expect_same_orders(ada, bo, cy, di);
}

TEST_F(Dismissing, NorIfTheOrganiserCrashesHalfWayThroughIt) {
  give_bo_a_long_past();
  order(ada, Verb::dismiss, bo);
  stop(ada);
  Laptop& newcomer = laptop("Eve");
  start(newcomer);
  pass(60s);
  EXPECT_FALSE(cy.log().is_chair(bo.id));
  EXPECT_EQ(memberships_at(newcomer), 620u);
  expect_same_orders(cy, di, newcomer);
}

TEST_F(Dismissing, ItFlipsNoOrderWhateverTheDeputysClockSays) {
  stop(bo);
  bo.ahead_ms = 300'000;
  gather(bo);
  for (int round = 0; round < 12; ++round) {
    order(bo, {.verb = Verb::mute, .all = true});
    order(ada, Verb::unmute, cy);
    order(ada, Verb::dismiss, bo);
    EXPECT_FALSE(is_muted(di.log(), cy.id));
    EXPECT_TRUE(is_muted(di.log(), di.id));
    order(ada, Verb::appoint, bo);
  }
}

TEST_F(Dismissing, AnOrderThatAVoidOneHadOverruledCountsAgainAtOnce) {
  order(ada, Verb::appoint, di);
  ada.side = 1;
  order(di, Verb::remove, mal);
  order(bo, Verb::admit, mal);
  order(ada, Verb::dismiss, bo);
  heal();
  pass(8s);
  expect_everywhere(mal, Standing::removed);
}

TEST_F(Dismissing, ADismissedChairCanAddNoRemovalByAnOldDateOrAnOldDiskOrANewKey) {
  const Entry removal = ordered_by(bo, Removal{cy.id});
  stop(bo);
  Laptop& second_key = laptop("Bo again");
  append_record(bo.disk, key, removal);
  second_key.disk = bo.disk;
  pass(1s);
  order(ada, Verb::dismiss, bo);
  gather(bo, second_key);
  push(bo, removal);
  pass(5s);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Dismissing, NorByHandingItToAChairWhoMissedTheDismissal) {
  order(ada, Verb::appoint, di);
  stop(di);
  bo.side = di.side = 1;
  order(ada, Verb::dismiss, bo);
  order(bo, Verb::remove, cy);
  start(di);
  pass(1s);
  ASSERT_EQ(standing(cy, di), Standing::removed);
  // Now it is told, as it would be by the first honest member that it reaches.
  for (const auto& [id, entry] : mal.log().by_id(Section::orders)) push(bo, *entry);
  pass(100ms);
  heal();
  pass(10s);
  EXPECT_EQ(standing(cy, ada), Standing::admitted);
}

TEST_F(Dismissing, NorToAMemberWhoWakesAndHearsItJustBeforeTheOthers) {
  di.asleep = true;
  bo.side = di.side = mal.side = 1;
  order(ada, Verb::dismiss, bo);
  pass(3s);
  order(bo, Verb::remove, cy);
  stop(mal);
  di.asleep = false;
  pass(1s);
  ASSERT_EQ(standing(cy, di), Standing::removed);
  for (const auto& [id, entry] : ada.log().by_id(Section::orders)) push(bo, *entry);
  pass(100ms);
  heal();
  pass(10s);
  EXPECT_EQ(standing(cy, ada), Standing::admitted);
}

// Cy alone has accepted Bo's removal of Mal, and has just heard of the dismissal.
class OnlyWitness : public Dismissing {
 protected:
  void SetUp() override {
    stop(mal);
    bo.side = cy.side = 1;
    order(bo, Verb::remove, mal);
    pass(1s);
    Writer{cy.disk}.bytes(cy.run->meeting.take_unsaved().records);
    order(ada, Verb::dismiss, bo);
    push(bo, *ada.log().orders().chairs().entries_about(bo.id).back());
    pass(100ms);
    ASSERT_FALSE(cy.log().is_chair(bo.id));
  }
  void restart_cy_with(const Bytes& disk, ByteView more) {
    cy.disk = disk;
    Writer{cy.disk}.bytes(more);
    start(cy);
  }
};

TEST_F(OnlyWitness, KeepsTheRemovalWhereverItsWriteIsTorn) {
  const Bytes before = cy.disk;
  const Bytes write = cy.run->meeting.take_unsaved().records;
  for (size_t kept = 0; kept <= write.size(); kept += 16) {
    restart_cy_with(before, ByteView{write}.first(kept));
    ASSERT_EQ(standing(mal, cy), Standing::removed) << kept;
  }
}

TEST_F(OnlyWitness, KeepsItWhenAllIsWrittenAgainAfterAFailedWrite) {
  restart_cy_with(Bytes{cy.disk}, cy.run->meeting.take_unsaved(true).records);
  EXPECT_FALSE(cy.log().is_chair(bo.id));
  EXPECT_EQ(standing(mal, cy), Standing::removed);
}

TEST_F(Dismissing, ARemovalStaysThoughAVoidOrderHadOverruledItAndTheLogWasCompacted) {
  ada.side = 1;
  order(bo, Verb::remove, mal);
  order(bo, Verb::admit, mal);
  order(ada, Verb::dismiss, bo);
  cy.disk = cy.run->meeting.take_unsaved(true).records;
  for (Laptop* each : {&bo, &cy, &di, &mal}) stop(*each);
  heal();
  gather(cy);
  expect_everywhere(mal, Standing::removed);
}

TEST_F(Dismissing, SoDoesOneThatAnotherDeputyHadOverruledThoughItsWitnessRestartsBetweenTheirDismissals) {
  order(ada, Verb::appoint, di);
  stop(mal);
  ada.side = 1;
  order(bo, Verb::remove, mal);
  order(di, {.verb = Verb::admit, .who = mal.id.to_string(), .text = "Mal"});
  order(ada, Verb::dismiss, bo);
  order(ada, {.verb = Verb::dismiss, .who = di.id.to_string(), .at_once = true});
  push(bo, *ada.log().orders().chairs().entries_about(bo.id).back());
  pass(100ms);
  ASSERT_FALSE(cy.log().is_chair(bo.id));
  ASSERT_EQ(standing(mal, cy), Standing::admitted);
  for (Laptop* each : {&bo, &cy, &di}) stop(*each);
  heal();
  gather(cy);
  expect_everywhere(mal, Standing::removed);
}

TEST_F(Dismissing, TheOldRemovalOfAChairWhoIsAppointedAgainCrossesAnAdmissionThatMissedIt) {
  bo.side = 1;
  order(bo, Verb::remove, mal);
  order(ada, Verb::admit, mal);
  order(ada, Verb::dismiss, bo);
  order(ada, Verb::appoint, bo);
  const Entry* news[] = {ada.log().orders().chairs().term_of(bo.id),
                         ada.log().orders().chairs().entries_about(bo.id)[1]};
  stop(bo);
  append_record(bo.disk, key, *news[0]);
  cy.side = 1;
  stop(cy);
  cy.disk.clear();
  for (const Entry* entry : {ada.log().orders().chairs().founding(), news[0], news[1]})
    append_record(cy.disk, key, *entry);
  gather(bo, cy);
  heal();
  pass(20s);
  expect_everywhere(mal, Standing::removed);
  EXPECT_EQ(ada.run->meeting.view(now).unsure_orders.size(), 1u);
  order(ada, Verb::admit, mal);
  expect_everywhere(mal, Standing::admitted);
}

TEST_F(Dismissing, SomebodyWhomOnlyAVoidOrderLetInIsToldSo) {
  order(ada, Verb::remove, mal);
  bo.side = mal.side = 1;
  order(bo, Verb::admit, mal);
  pass(3s);
  ASSERT_EQ(standing(mal, mal), Standing::admitted);
  stop(bo);
  order(ada, Verb::dismiss, bo);
  heal();
  pass(20s);
  EXPECT_EQ(mal.run->meeting.standing(now), Standing::removed);
}

TEST_F(Dismissing, SoIsSomebodyWhoseRemovalStandsOnlyByALaterDismissalThanItHolds) {
  ASSERT_TRUE(di.run->meeting.import_organiser_key(now, kOrganiserKey));
  pass(1s);
  di.side = mal.side = 1;
  order(di, Verb::dismiss, bo);
  stop(di);
  order(bo, Verb::remove, mal);
  order(ada, Verb::dismiss, bo);
  heal();
  pass(20s);
  EXPECT_EQ(mal.run->meeting.standing(now), Standing::removed);
}

TEST_F(Dismissing, AChairIsToldOfOneThatMayHaveVoidedItsOrderThoughItHasBeenAppointedAgain) {
  bo.side = 1;
  order(ada, Verb::dismiss, bo);
  order(ada, Verb::appoint, bo);
  order(bo, Verb::mute, cy);
  heal();
  pass(5s);
  ASSERT_TRUE(bo.log().is_chair(bo.id));
  EXPECT_TRUE(bo.run->meeting.order_custody().has_lost_chair());
  order(bo, Verb::mute, cy);
  EXPECT_FALSE(bo.run->meeting.order_custody().has_lost_chair());
}

TEST_F(Dismissing, TheKeyMakesAChairOfADeputyWhoHasYetToHearOfItsDismissal) {
  bo.side = 1;
  order(ada, Verb::dismiss, bo);
  pass(5s);
  ASSERT_TRUE(bo.run->meeting.import_organiser_key(now, kOrganiserKey));
  order(bo, Verb::remove, mal);
  heal();
  pass(15s);
  EXPECT_TRUE(bo.log().is_chair(bo.id));
  EXPECT_TRUE(cy.log().is_chair(bo.id));
  EXPECT_EQ(standing(mal, cy), Standing::removed);
}

TEST_F(Dismissing, TwoCopiesOfTheKeyThatDismissAtOnceLoseNoRemovalAndEndAlike) {
  ASSERT_TRUE(di.run->meeting.import_organiser_key(now, kOrganiserKey));
  Laptop& eve = laptop("Eve");
  gather(eve);
  di.side = 1;
  order(bo, Verb::remove, mal);
  order(ada, Verb::dismiss, bo);
  order(di, Verb::dismiss, bo);
  heal();
  pass(15s, [&] { ASSERT_EQ(standing(mal, cy), Standing::removed); });
  EXPECT_FALSE(eve.log().is_chair(bo.id));
  expect_same_orders(ada, bo, cy, di, eve);
}

TEST_F(Dismissing, LeavesTheSameOrdersWhicheverOfHundredsOfVoidOnesComeFirst) {
  bo.side = mal.side = 1;
  step = 20ms;
  std::map<EntryId, Entry> signed_so_far;  // Bo lets old rolls go
  const auto note_orders_of = [&](const Laptop& own) {
    for (const auto& [id, entry] : own.log().by_id(Section::orders)) signed_so_far.try_emplace(id, *entry);
  };
  for (int number = 0; number < 400; ++number, note_orders_of(bo)) {
    order(bo, number % 2 == 0 ? Action{.verb = Verb::title, .text = std::to_string(number)}
                              : Action{.verb = Verb::door,
                                       .door = number % 4 == 1 ? DoorMode::locked : DoorMode::waiting_room});
  }
  order(ada, Verb::dismiss, bo);
  note_orders_of(ada);
  std::vector<const Entry*> all;
  for (const auto& [id, entry] : signed_so_far) all.push_back(&entry);

  std::set<uint64_t> hashes;
  for (uint32_t seed = 1; seed <= 6; ++seed) {
    std::ranges::shuffle(all, std::mt19937{seed});
    Log log{kSecret};
    for (int round = 0; round < 6; ++round) {
      for (const Entry* entry : all) offer(log, *entry);
    }
    hashes.insert(log.hash(Section::orders));
  }
  EXPECT_EQ(hashes.size(), 1);

  heal();
  pass(90s);
  expect_same_orders(ada, bo, cy, di, mal);
}

// The organiser's machine has lost all but the first page, before any other left it.
class HalfADismissal : public Dismissing {
 protected:
  void SetUp() override {
    give_bo_a_long_past();
    const Bytes before = cy.run->meeting.take_unsaved(true).records;
    ASSERT_TRUE(act(ada, {Verb::dismiss, "Bo"}));
    for (const Entry* page : ada.log().orders().chairs().entries_about(bo.id) | std::views::drop(1))
      pages.push_back(*page);
    ada.run.reset();
    ada.disk = before;
    for (const Entry& page : std::span{pages}.first(pages.size() / 2)) append_record(ada.disk, key, page);
    gather(ada);
    ASSERT_FALSE(cy.log().is_chair(bo.id));
  }
  // One for which the pages that are there speak.
  Entry late_order(Body body) const {
    for (Stamp stamp = today();; ++stamp) {
      const Entry order = signed_by(bo, stamp, body);
      if (RollPage::page_of(order.fingerprint(), pages.size()) < pages.size() / 2) return order;
    }
  }
  std::vector<Entry> pages;
};

TEST_F(HalfADismissal, WhatTheChairOrdersMeanwhileIsUndoneByTheLastPage) {
  push(bo, late_order(Removal{cy.id}));
  push(bo, late_order(Title{"Mine"}));
  pass(3s);
  for (const Entry& page : pages) push(ada, page);
  pass(15s);
  expect_everywhere(cy, Standing::admitted);
  EXPECT_EQ(di.run->meeting.view(now).title, "");
  EXPECT_EQ(memberships_at(di), 620u);
}

TEST_F(HalfADismissal, IsFinishedByTheOrganisersNode) {
  pass(40s);
  push(bo, late_order(Mute{cy.id}));
  pass(3s);
  EXPECT_FALSE(is_muted(di.log(), cy.id));
  EXPECT_EQ(memberships_at(di), 620u);
}

TEST_F(HalfADismissal, EndsNoLaterTermByBeingFinishedBeyondACut) {
  ada.side = di.side = 1;
  ASSERT_TRUE(cy.run->meeting.import_organiser_key(now, kOrganiserKey));
  order(cy, Verb::appoint, bo);
  pass(60s);
  ASSERT_FALSE(di.log().orders().chairs().is_half_dismissed(bo.id));
  ada.side = di.side = 0;
  pass(40s);
  for (const Laptop* each : {&ada, &bo, &cy, &di}) EXPECT_TRUE(each->log().is_chair(bo.id)) << each->name;
}

TEST_F(HalfADismissal, VoidsALaterOrderThoughItsPageIsLost) {
  Entry title = ordered_by(bo, Title{"Mine"});
  for (int tries = 0; RollPage::page_of(title.fingerprint(), pages.size()) < pages.size() / 2; ++tries)
    title = ordered_by(bo, Title{std::to_string(tries)});
  push(bo, title);
  for (const Duration wait : {3s, 40s}) {
    pass(wait);
    EXPECT_EQ(di.run->meeting.view(now).title, "");
  }
  EXPECT_EQ(memberships_at(di), 620u);
}

TEST_F(HalfADismissal, CanBeGivenAgainAndAdoptsNothingThatItsPagesLeftOut) {
  push(bo, late_order(Title{"Mine"}));
  pass(3s);
  order(ada, Verb::dismiss, bo);
  pass(10s);
  push(bo, late_order(Mute{cy.id}));
  pass(3s);
  EXPECT_FALSE(is_muted(di.log(), cy.id));
  EXPECT_EQ(di.run->meeting.view(now).title, "");
  EXPECT_EQ(memberships_at(di), 620u);
}

TEST_F(Dismissing, AnOrganiserWhoStaysAloneIsToldHowToGoAhead) {
  stop_all();
  gather(ada);
  for (Action action : {Action{Verb::dismiss, "Bo"}, Action{Verb::new_link}}) {
    EXPECT_THAT(act(ada, action).error().message, testing::HasSubstr("--now"));
    action.at_once = true;
    order(ada, action);
  }
  Laptop& stranger = laptop("Eve");
  gather(cy, stranger);
  EXPECT_FALSE(cy.log().is_chair(bo.id));
  expect_everywhere(cy, Standing::admitted);
  expect_everywhere(stranger, Standing::waiting);
}

class FalseWitness : public Dismissing {
 protected:
  void bo_and_mal_remove(const Laptop& victim) {
    Entry removal = ordered_by(bo, Removal{victim.id});
    removal.countersign(Identity{mal.seed}, key);
    push(mal, removal);
    pass(1s);
  }
};

TEST_F(FalseWitness, DISABLED_CannotHelpADismissedChairToRemoveSomebody) {
  order(ada, Verb::dismiss, bo);
  bo_and_mal_remove(cy);
  expect_everywhere(cy, Standing::admitted);
}

// Why that cannot be mended: see journal/bug-false-witness.md.
TEST_F(FalseWitness, WhoStaysAwayCanSendTheVeryBytesThatATrueOneMustBeBelievedFor) {
  bo.side = mal.side = 1;
  order(bo, Verb::remove, cy);
  order(ada, Verb::dismiss, bo);
  pass(5s);
  stop(bo);
  mal.side = 0;
  pass(15s);
  expect_everywhere(cy, Standing::removed);

  const Entry& kept = *ada.log().find({kTopic<Certificate>, cy.id});
  Entry made_afterwards =
      Entry::sign(Identity{bo.seed}, key, kept.stamp, Removal{cy.id, cy.name}, kept.basis);
  made_afterwards.countersign(Identity{mal.seed}, key);
  EXPECT_EQ(encode(Pushed{made_afterwards}), encode(Pushed{kept}));
}

TEST_F(FalseWitness, IsNamedToTheChairsUntilOneGivesThatOrderItself) {
  order(ada, Verb::dismiss, bo);
  bo_and_mal_remove(cy);
  EXPECT_THAT(ada.run->meeting.view(now).witnessed_removals,
              testing::ElementsAre(testing::EndsWith("says " + mal.id.to_string().substr(0, 8))));
  EXPECT_THAT(di.run->meeting.view(now).witnessed_removals, testing::IsEmpty());
  order(ada, Verb::remove, cy);
  EXPECT_THAT(ada.run->meeting.view(now).witnessed_removals, testing::IsEmpty());
}

TEST_F(FalseWitness, OfAnEarlierTermKeepsOutNoTrueOne) {
  order(ada, Verb::dismiss, bo);
  order(ada, Verb::appoint, bo);
  order(ada, Verb::remove, mal);
  const Entry removal = ordered_by(bo, Removal{di.id});
  order(ada, Verb::dismiss, bo);
  for (const Laptop* witness : {&mal, &cy}) {
    Entry copy = removal;
    copy.countersign(Identity{witness->seed}, key);
    push(cy, copy);
    pass(1s);
    EXPECT_EQ(ada.log().is_removed(di.id), witness == &cy);
  }
}

TEST_F(FalseWitness, IsShutOutByASecondDismissalWhichKeepsWhatStood) {
  order(bo, Verb::mute, di);
  order(ada, Verb::dismiss, bo);
  bo_and_mal_remove(cy);
  order(ada, Verb::dismiss, bo);
  order(ada, Verb::admit, cy);
  bo_and_mal_remove(cy);
  expect_everywhere(cy, Standing::admitted);
  EXPECT_TRUE(is_muted(cy.log(), di.id));
}

TEST(Dismissals, LogsThatGetThePagesAndOrdersInAnyOrderEndTheSame) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random{seed};
    std::vector<Entry> entries;
    for (int count = 0; count < 120; ++count) {
      const PeerId chair = stranger(random.below(3));
      const PeerId who = stranger(random.below(30));
      Entry order =
          entry_by(chair, random.below(100), random.chance(0.5) ? Body{Removal{who}} : Certificate{who});
      if (order.as<Removal>() && random.chance(0.3)) {
        order.witness = Countersignature{stranger(random.below(90))};
        order.id = ~order.id;
      }
      entries.push_back(order);
      if (random.chance(0.08))
        entries.push_back(entry_by(kOrganiser.id(), random.below(100), Appointment{chair}));
      if (!random.chance(0.05)) continue;
      std::vector<Fingerprint> names;
      for (uint64_t member = random.below(90); member > 0; --member)
        names.push_back(fingerprint_of(stranger(member)));
      for (const Entry& each : entries) {
        if (random.chance(0.5)) names.push_back(each.fingerprint());
      }
      const Stamp stamp = random.below(100);
      for (const RollPage& page : make_roll(names)) {
        entries.push_back(entry_by(kOrganiser.id(), stamp, OldDismissal{chair, page}));
        ASSERT_LE(encode(Pushed{entries.back()}).size(), kMaxLetterBytes);
      }
    }
    std::array logs{founded_log(), founded_log(), founded_log()};
    for (Log& log : logs) {
      std::ranges::shuffle(entries, random);
      for (const Entry& entry : std::span{entries}.first(entries.size() * 3 / 4)) offer(log, entry);
    }
    for (size_t round = 0; round < 12; ++round) {
      for (const auto& [id, entry] : logs[round % 3].by_id(Section::orders))
        offer(logs[(round + 1) % 3], *entry);
    }
    EXPECT_EQ(hashes_of(logs[0]), hashes_of(logs[1])) << seed;
    EXPECT_EQ(hashes_of(logs[0]), hashes_of(logs[2])) << seed;
  }
}

TEST_F(Dismissing, OneWildStampSpoilsNoLaterDismissal) {
  push(bo, signed_by(bo, kLatestStamp, Title{"Mine"}));
  push(bo, signed_by(bo, kLatestStamp, Removal{mal.id}));
  pass(200ms);
  order(ada, {.verb = Verb::title, .text = "Ours"});
  EXPECT_EQ(di.run->meeting.view(now).title, "Ours");
  order(ada, Verb::dismiss, bo);
  expect_everywhere(mal, Standing::removed);
  order(ada, Verb::appoint, cy);
  order(cy, {.verb = Verb::title, .text = "Ours"});
  order(cy, {.verb = Verb::door, .door = DoorMode::locked});
  order(cy, Verb::admit, mal);
  order(ada, Verb::dismiss, cy);
  pass(3s);
  EXPECT_EQ(door_mode(di.log()), DoorMode::locked);
  EXPECT_EQ(di.run->meeting.view(now).title, "Ours");
  expect_everywhere(mal, Standing::admitted);
}

TEST_F(Dismissing, WhatStoodStandsThroughASecondAppointmentAndARestart) {
  order(bo, Verb::mute, cy);
  stop(di);
  order(ada, Verb::dismiss, bo);
  order(ada, Verb::appoint, bo);
  order(bo, Verb::remove, mal);
  order(ada, Verb::dismiss, bo);
  gather(di);
  const uint64_t orders = ada.log().hash(Section::orders);
  for (const bool compacted : {false, true}) {
    if (compacted) di.disk = di.run->meeting.take_unsaved(true).records;
    stop(di);
    start(di);
    EXPECT_EQ(di.log().hash(Section::orders), orders);
    EXPECT_TRUE(is_muted(di.log(), cy.id));
    EXPECT_EQ(standing(mal, di), Standing::removed);
  }
}

TEST(OlderLog, ADismissalThatSignedOrdersAgainLeavesWhatItLeftThen) {
  const std::vector<Entry> entries{entry_by(kOrganiser.id(), 0, founding_of(kOrganiserKey)),
                                   entry_by(kOrganiser.id(), 1, Appointment{kBo.id()}),
                                   entry_by(kOrganiser.id(), 2, Title{"overruled"}),
                                   entry_by(kBo.id(), 3, Title{"void"}),
                                   entry_by(kBo.id(), 4, Removal{kCy.id()}),
                                   entry_by(kOrganiser.id(), 5, Removal{kCy.id()}),
                                   entry_by(kOrganiser.id(), 6, Appointment{kBo.id(), false})};
  Log log{kSecret};
  Bytes file;
  for (const Entry& entry : entries) append_record(file, log.key(), entry);
  load_records(file, log);
  EXPECT_FALSE(log.find<Title>());
  EXPECT_TRUE(log.is_removed(kCy.id()));
  EXPECT_FALSE(log.is_chair(kBo.id()));
}

TEST(OlderLog, AnUnmutingOfAllStillFreesAChairAfterTheNextMutingOfAll) {
  for (const bool were_all_unmuted : {false, true}) {
    std::vector<Entry> entries{entry_by(kOrganiser.id(), 0, founding_of(kOrganiserKey)),
                               entry_by(kOrganiser.id(), 1, Appointment{kBo.id()}),
                               entry_by(kOrganiser.id(), 2, Mute{kBo.id(), true})};
    if (were_all_unmuted) entries.push_back(entry_by(kOrganiser.id(), 3, Mute{kEverybody, false}));
    entries.push_back(entry_by(kOrganiser.id(), 4, Mute{kEverybody, true}));
    Log log{kSecret};
    Bytes file;
    for (const Entry& entry : entries) append_record(file, log.key(), entry);
    load_records(file, log);
    EXPECT_EQ(is_muted(log, kBo.id()), !were_all_unmuted);
    EXPECT_TRUE(is_muted(log, kCy.id()));
  }
}

}  // namespace
}  // namespace tidemesh::meeting
