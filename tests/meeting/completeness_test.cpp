#include "meeting/gathering.h"

// When a node says that it has caught up, and that its chat and attendance are whole.
namespace tidemesh::meeting {
namespace {

class Completeness : public Gathering {
 protected:
  Machine& add_strong() {
    Machine& machine = add();
    machine.run->mesh.set_strength(now, Rate::from_kbps(5000));
    return machine;
  }
  static void give(Machine& machine, const Entry& entry) { offer(const_cast<Log&>(machine->log()), entry); }
  Entry made_up_message(uint64_t number) {
    return Entry::sign(Identity{derive_key({}, std::to_string(number))}, machines[0]->log().key(), number + 1,
                       Chat{0, "", std::string(100, 'x')});
  }
  static size_t messages(Machine& at) { return at->log().by_id(Section::chat).size(); }
};

TEST_F(Completeness, AMemberWhoKeepsItsLinkAndSaysNothingDoesNotHoldAChairUpForEver) {
  Machine &ada = add(), &mal = add();
  mal.mute = true;
  start(ada);
  run_for(40s);
  ASSERT_FALSE(ada.run->mesh.linked().empty());
  EXPECT_TRUE(act(ada, {Action::Verb::remove, mal.id().to_string()}));
}

TEST_F(Completeness, NorDoesANodeThatHasNothingTakeThatSilenceForAnAnswer) {
  add().mute = true;
  Machine& bo = add();
  run_for(70s);
  EXPECT_EQ(bo->standing(now), Standing::catching_up);
}

TEST_F(Completeness, ANodeThatWasSlowToStartHasYetToLookForTheOthers) {
  Machine &ada = add(), &bo = add();
  for (const Duration slow : {Duration{1400ms}, Duration{3s}}) {
    start(ada);
    ada.asleep = true;
    run_for(slow);
    ada.asleep = false;
    ada.out_of_reach = &bo;
    ada->notice_absence(now);
    run_for(1s);
    EXPECT_EQ(ada->standing(now), Standing::catching_up);
    ada.out_of_reach = nullptr;
    run_for(3s);
    EXPECT_EQ(ada->standing(now), Standing::admitted);
  }
}

TEST_F(Completeness, NorDoesOneThatIsKeptWaiting) {
  Machine& ada = add();
  ASSERT_TRUE(act(ada, {.verb = Action::Verb::door, .door = DoorMode::waiting_room}));
  Machine& bo = add();
  run_for(70s);
  ASSERT_EQ(bo->standing(now), Standing::waiting);
  for (uint64_t number = 0; number < 100; ++number)
    give(ada, Entry::sign(kOrganiser, ada->log().key(), today(), Removal{stranger(number)}));
  ASSERT_TRUE(ada->act(now, {.verb = Action::Verb::admit, .who = bo.id().to_string(), .text = "Bo"}));
  for (const Instant end = now + 30s; now < end && bo->standing(now) != Standing::admitted;) run_for(5ms);
  EXPECT_EQ(bo->standing(now), Standing::admitted);
  EXPECT_EQ(bo->log().hash(Section::orders), ada->log().hash(Section::orders));
}

TEST_F(Completeness, IsNotClaimedWhileWhatWasSaidBeyondACutIsBeingFetched) {
  for (int each = 0; each < 4; ++each) add_strong();
  machines[2].side = machines[3].side = 1;
  run_for(10s);
  for (uint64_t number = 0; number < 600; ++number) {
    const Entry message = Entry::sign(Identity{Seed{2, 1}}, machines[0]->log().key(), number + 1,
                                      Chat{0, "", std::string(100, 'x')});
    for (const size_t holder : {2, 3}) give(machines[holder], message);
  }
  run_for(1s);
  machines[2].side = machines[3].side = 0;
  for (const Instant end = now + 60s; now < end; run_for(50ms)) {
    // The first of them are how it learns that there are more.
    if (messages(machines[0]) > 100 && messages(machines[0]) < 560) {
      ASSERT_FALSE(machines[0]->is_complete(Section::chat, now)) << messages(machines[0]);
    }
  }
  EXPECT_EQ(messages(machines[0]), 600u);
  EXPECT_TRUE(machines[0]->is_complete(Section::chat, now));
}

TEST_F(Completeness, ButAFloodByMadeUpKeysDoesNotTakeItAway) {
  Machine &ada = add_strong(), &mal = add_strong();
  run_for(10s);
  for (uint64_t number = 0; number < 600; ++number) give(mal, made_up_message(number));
  for (const Instant end = now + 20s; now < end; run_for(50ms))
    ASSERT_TRUE(ada->is_complete(Section::chat, now));
  EXPECT_EQ(messages(ada), 600u);
}

TEST_F(Completeness, AMemberWhoMakesUpAMessageEverySecondDoesNotPutItOffForEver) {
  Machine &ada = add_strong(), &bo = add_strong(), &mal = add_strong();
  ASSERT_TRUE(act(ada, {.verb = Action::Verb::admit, .who = mal.id().to_string(), .text = "Mal"}));
  // So that the others' word does not come before its own.
  give(ada, made_up_message(9999));
  run_for(3s);
  bo.disk.clear();
  mal.mute = true;
  start(bo);
  for (uint64_t step = 0; step < 4000; ++step, run_for(20ms)) {
    Summary claim{.hashes = {ada->log().hash(Section::orders), 1, 2, ada->log().hash(Section::visits)},
                  .caught_up = true};
    claim.holdings.fill({1'000'000, true});
    if (const std::optional<Peer> victim = mal.run->mesh.find(bo.id())) {
      mal.run->mesh.post(*victim, encode(claim));
      if (step % 50 == 0) mal.run->mesh.post(*victim, encode(Fetched{made_up_message(step)}));
    }
  }
  ASSERT_GT(messages(bo), 40u);
  EXPECT_TRUE(bo->is_complete(Section::chat, now));
}

TEST_F(Completeness, NorDoesOneWhoAlsoClaimsVisitsThatNeverCome) {
  add_strong();
  Machine &bo = add_strong(), &mal = add_strong();
  run_for(3s);
  mal.mute = true;
  start(bo);
  for (uint64_t step = 0; step < 345; ++step, run_for(1s)) {
    Summary claim{.hashes = {bo->log().hash(Section::orders), 1, 2, 3}, .caught_up = true};
    claim.holdings.fill({1'000'000, true});
    if (const std::optional<Peer> victim = mal.run->mesh.find(bo.id())) {
      mal.run->mesh.post(*victim, encode(claim));
      mal.run->mesh.post(*victim, encode(Fetched{made_up_message(step)}));
    }
  }
  ASSERT_GT(messages(bo), 300u);
  EXPECT_TRUE(bo->is_complete(Section::chat, now));
  EXPECT_TRUE(bo->is_complete(Section::visits, now));
}

TEST_F(Completeness, NorDoesOneWhoGoesOnBackdatingItsOwn) {
  Machine &ada = add_strong(), &mal = add_strong();
  run_for(10s);
  const Identity own{Seed{mal.number, 1}};
  for (Stamp stamp = 1; stamp < 1300; ++stamp, run_for(100ms)) {
    const Entry message = Entry::sign(own, ada->log().key(), stamp, Chat{});
    give(mal, message);
    mal.run->mesh.post(*mal.run->mesh.find(ada.id()), encode(Fetched{message}));
    if (stamp == 100 || stamp > 1100) {
      ASSERT_EQ(ada->is_complete(Section::chat, now), stamp > 100) << stamp;
    }
  }
}

TEST_F(Completeness, ComesAndStaysThoughTheChatNeverStops) {
  for (int each = 0; each < 12; ++each) add_strong();
  for (const size_t restarting : {12, 1}) {
    for (Machine& each : machines | std::views::take(restarting)) {
      start(each);
      each.run->mesh.set_strength(now, Rate::from_kbps(5000));
    }
    for (size_t step = 0; step < 300; ++step, run_for(50ms)) {
      std::ignore = machines[step % 12]->act(now, {.verb = Action::Verb::say, .text = "more"});
      if (step < 240) continue;
      for (Machine& each : machines) ASSERT_TRUE(each->is_complete(Section::chat, now)) << restarting;
    }
  }
}

TEST_F(Completeness, ComesWhileAFullSectionHoldsMoreAtSomeNodesThanAtOthers) {
  for (int each = 0; each < 5; ++each) add_strong();
  Machine &bo = machines[1], &di = machines[3];
  for (const size_t vouched : {2, 4})
    ASSERT_TRUE(act(machines[0],
                    {.verb = Action::Verb::admit, .who = machines[vouched].id().to_string(), .text = "Cy"}));
  machines[0].run.reset();
  for (Stamp at = 0; at < 1024 + 8200; ++at) {
    const Entry entry = at < 1024 ? Entry::sign(Identity{Seed{di.number, 1}}, bo->log().key(), at, Chat{})
                                  : entry_by(stranger(at), kHour + at, Chat{});
    for (Machine& each : machines | std::views::drop(1)) give(each, entry);
  }
  run_for(100ms);
  // The others spare its messages until they have given it up. A node that starts now never meets it.
  di.run.reset();
  start(bo);
  run_for(45s);
  EXPECT_TRUE(bo->is_complete(Section::chat, now));
  EXPECT_TRUE(bo->is_complete(Section::visits, now));
}

TEST_F(Completeness, AHostWhoseOnlyCompanyWasGuestsCanReplaceTheLinkAnotherDay) {
  Machine& ada = add();
  Pass pass{kCy.id(), RunTag{7}, ada.run->mesh.self().run, today()};
  pass.signature = kCy.sign(pass.signed_part(ada->log().key(), ada.id()));
  ada->host(now, {pass});
  ASSERT_TRUE(ada->submit(now, Entry::sign(kCy, ada->log().key(), today(), Visit{pass.run, "Cy", today()})));
  run_for(1s);
  start(ada);
  run_for(3s);
  EXPECT_TRUE(ada->serves_guests());
  EXPECT_TRUE(act(ada, {Action::Verb::new_link}));
}

}  // namespace
}  // namespace tidemesh::meeting
