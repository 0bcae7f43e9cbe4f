#include "meeting/gathering.h"
#include "meeting/history_rig.h"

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
  static void give(Machine& machine, const Entry& entry) {
    if (entry.section() == Section::orders) offer(const_cast<Log&>(machine->log()), entry);
    if (entry.section() != Section::orders) meeting::give(machine.run->meeting, entry);
  }
  Entry made_up_message(uint64_t number) {
    return Entry::sign(Identity{derive_key({}, std::to_string(number))}, machines[0]->log().key(), number + 1,
                       Chat{0, "", std::string(100, 'x')});
  }
  static size_t messages(Machine& at) { return messages_at(at.run->meeting); }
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

TEST_F(Completeness, IsNotClaimedWhileWhatWasSavedBeyondACutIsBeingFetched) {
  for (int each = 0; each < 4; ++each) add_strong();
  machines[2].side = machines[3].side = 1;
  run_for(10s);
  for (uint64_t number = 0; number < 600; ++number) {
    const Entry message = Entry::sign(Identity{Seed{2, 1}}, machines[0]->log().key(), today() + number,
                                      Chat{0, "", std::string(100, 'x')});
    for (const size_t holder : {0, 1}) give(machines[holder], message);
  }
  run_for(5s);
  ASSERT_FALSE(machines[0]->history().holdings().has_unlisted());
  machines[2].side = machines[3].side = 0;
  for (const Instant end = now + 60s; now < end; run_for(50ms)) {
    if (messages(machines[2]) > 0 && messages(machines[2]) < 600) {
      ASSERT_FALSE(machines[2]->is_complete(Section::chat, now)) << messages(machines[2]);
    }
  }
  EXPECT_EQ(messages(machines[2]), 600u);
  EXPECT_TRUE(machines[2]->is_complete(Section::chat, now));
}

TEST_F(Completeness, IsNotTakenAwayByAFloodOfNews) {
  Machine &ada = add_strong(), &mal = add_strong();
  run_for(10s);
  for (uint64_t number = 0; number < 400; ++number, run_for(50ms)) {
    give(mal,
         Entry::sign(Identity{derive_key({}, std::to_string(number))}, ada->log().key(), today(), Post{}));
    ASSERT_TRUE(ada->is_complete(Section::chat, now));
  }
  run_for(3s);
  EXPECT_EQ(messages(ada), 400u);
}

// Mal's node answers every question with ids of its own making, and gives one of those messages each second.
class ALiar : public Completeness {
 protected:
  void lie_to(
      Machine& victim, Machine& mal, Duration time, const std::function<void()>& check = [] {}) {
    mal.mute = true;
    mal.on_letter = [&](Peer from, const Message& message) {
      Mesh& mesh = mal.run->mesh;
      if (const Summary* summary = std::get_if<Summary>(&message)) {
        Summary same = *summary;
        same.caught_up = same.is_answer = true;
        same.answers = std::exchange(same.question, 0);
        mesh.post(from, encode(same));
      }
      if (const auto* ask = std::get_if<AskPart>(&message)) {
        PartHolds holds{ask->walk, 1'000'000, ask->part, {true}};
        for (uint64_t more = 0; more < kMostIdsOfAPart; ++more)
          holds.ids.push_back(made_up_message(given + more).id);
        mesh.post(from, encode(holds));
      }
    };
    for (const Instant end = now + time; now < end; run_for(1s), check()) {
      if (const std::optional<Peer> peer = mal.run->mesh.find(victim.id()))
        mal.run->mesh.post(*peer, encode(Fetched{made_up_message(given++)}));
    }
    mal.on_letter = nullptr;
  }
  uint64_t given = 0;
};

TEST_F(ALiar, DoesNotPutItOffAndIsNamedOnceNothingMoreComes) {
  add_strong();
  Machine &bo = add_strong(), &mal = add_strong();
  run_for(3s);
  bo.disk.clear();
  start(bo);
  lie_to(bo, mal, 45s);
  ASSERT_GT(messages(bo), 30u);
  EXPECT_TRUE(bo->is_complete(Section::chat, now));
  EXPECT_TRUE(bo->is_complete(Section::visits, now));
  EXPECT_EQ(bo->view(now).attendance_missed, std::vector{mal.id()});
  run_for(31s);
  EXPECT_EQ(bo->view(now).chat_missed, std::vector{mal.id()});
  ASSERT_TRUE(act(machines[0], {Action::Verb::remove, mal.id().to_string()}));
  EXPECT_THAT(bo->view(now).chat_missed, testing::IsEmpty());
}

TEST_F(ALiar, WhoGoesOnBackdatingNeverTakesItAway) {
  Machine &ada = add_strong(), &mal = add_strong();
  run_for(10s);
  lie_to(ada, mal, 310s, [&] { ASSERT_TRUE(ada->is_complete(Section::chat, now)); });
}

TEST_F(Completeness, OfTheListOfPeopleIsNotClaimedJustBecauseNobodyNewHasBeenHeardOf) {
  add();
  const Mesh& mesh = add().run->mesh;
  Headcount count{false};
  for (const Instant end = now + 40s; now < end; run_for(100ms)) count.review(now, mesh, end);
  EXPECT_TRUE(count.done()) << "a chair need wait no longer";
  EXPECT_FALSE(count.is_sure());
  const Instant from = now;
  run_for(3s);
  count.review(now, mesh, from);
  EXPECT_TRUE(count.is_sure());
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

TEST_F(Completeness, AHostWhoseOnlyCompanyWasGuestsCanReplaceTheLinkAnotherDay) {
  Machine& ada = add();
  Pass pass{kCy.id(), RunTag{7}, ada.run->mesh.self().run, today()};
  pass.signature = kCy.sign(pass.signed_part(ada->log().key(), ada.id()));
  ada->host(now, {pass});
  run_for(1s);
  start(ada);
  run_for(3s);
  EXPECT_TRUE(ada->serves_guests());
  EXPECT_TRUE(act(ada, {Action::Verb::new_link}));
}

}  // namespace
}  // namespace tidemesh::meeting
