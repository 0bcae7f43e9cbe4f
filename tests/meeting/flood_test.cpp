#include "meeting/gathering.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;
using Verb = Action::Verb;

class Flood : public Gathering {
 protected:
  // As if it had spread to everybody. Each entry is by a key of its own.
  void flood(const Body& body, uint64_t count) {
    for (uint64_t key = 0; key < count; ++key) {
      const Entry entry = entry_by(stranger(key), 23 * kHour + key, body);
      for (Machine& each : machines) {
        if (each.run) offer(const_cast<Log&>(each->log()), entry);
      }
    }
    run_for(4s);
  }

  Hosting guest_of(Machine& host, const Identity& guest, uint32_t run, Hosting::Stage stage) {
    Pass pass{guest.id(), RunTag{run}, host.run->mesh.self().run, today()};
    pass.signature = guest.sign(pass.signed_part(host->log().key(), host.id()));
    return {pass, stage};
  }

  // A member says that it has seen made-up keys, each of which then says `each` times that.
  void flood_by_keys_of(Machine& flooder, uint64_t keys, uint64_t each, const Body& body) {
    std::vector<Entry> entries;
    for (uint64_t key = 0; key < keys; ++key) {
      if (key % RollPage::kMostListed == 0) entries.push_back(entry_by(flooder.id(), key, Sighting{today()}));
      std::get<Sighting>(entries.back().body).listed.push_back(fingerprint_of(stranger(key)));
    }
    for (Entry& sighting : entries) sighting = entry_by(sighting.author, kHour, sighting.body);
    for (uint64_t count = 0; count < keys * each; ++count)
      entries.push_back(entry_by(stranger(count % keys), 23 * kHour + count, body));
    for (Machine& machine : machines) {
      if (!machine.run) continue;
      for (const Entry& entry : entries) offer(const_cast<Log&>(machine->log()), entry);
    }
    run_for(4s);
  }

  void expect_all_alike() {
    for (Machine& each : machines) EXPECT_EQ(hashes_of(each->log()), hashes_of(machines[0]->log()));
  }
};

TEST_F(Flood, TheChatKeepsWhatWasSaidAndTakesMoreAlsoAfterARestart) {
  Machine &ada = add(), &bo = add(), &cy = add();
  const EntryId before = say(cy, "before").value();
  run_for(5s);
  cy->leave(now);
  cy.run->mesh.leave(now);
  run_for(1s);
  cy.run.reset();
  flood(Chat{}, 9000);
  start(ada);
  start(bo);
  run_for(5s);
  const Result<EntryId> after = say(bo, "after");
  ASSERT_TRUE(after);
  for (Machine* each : {&ada, &bo}) {
    EXPECT_TRUE((*each)->log().by_id(Section::chat).contains(before));
    EXPECT_TRUE((*each)->log().by_id(Section::chat).contains(*after));
  }
}

TEST_F(Flood, LeavesInMemoryWhatWasSaidWhileNoChairWasThere) {
  Machine &ada = add(), &bo = add();
  ada.run.reset();
  Machine& cy = add();
  const EntryId before = say(cy, "before").value();
  cy.run.reset();
  flood(Chat{}, 9000);
  for (Machine* each : {&ada, &bo}) start(*each);
  run_for(5s);
  EXPECT_TRUE(bo->log().by_id(Section::chat).contains(before));
}

TEST_F(Flood, ByMadeUpGuestsWhomAChairHasSeenLeavesInMemoryWhatWasSaid) {
  Machine &ada = add(), &mal = add();
  mal.run->mesh.set_strength(now, Rate::from_kbps(25'000));
  Log& log = const_cast<Log&>(ada->log());
  const Entry first = entry_by(ada.id(), 0, Chat{});
  for (Stamp at = 0; at < 500; ++at) offer(log, entry_by(ada.id(), at, Chat{}));
  for (uint8_t number = 0; number < 40; ++number) {
    const Identity guest{Seed{number, 7}};
    mal->host(now, guest_of(mal, guest, 100 + number, Hosting::Stage::here));
    for (Stamp at = 0; at < 250; ++at) offer(log, entry_by(guest.id(), 1000 + at, Chat{}));
  }
  run_for(7s);
  flood(Chat{}, 8200);
  ASSERT_TRUE(act(ada, {Verb::remove, mal.id().to_string()}));
  EXPECT_TRUE(log.by_id(Section::chat).contains(first.id));
}

TEST_F(Flood, ByKeysThatAMemberClaimsToHaveSeenTakesOnlyThatMembersShareAlsoAfterARestart) {
  Machine &ada = add(), &bo = add(), &mal = add();
  ada.run.reset();
  Machine& cy = add();
  std::vector<EntryId> said;
  for (int count = 0; count < 10; ++count) said.push_back(say(cy, "before").value());
  cy.run.reset();
  flood_by_keys_of(mal, 9000, 2, Chat{});
  flood(Sighting{today(), {fingerprint_of(cy.id())}}, 9000);
  mal.run.reset();
  for (const bool restarted : {false, true}) {
    if (restarted) {
      bo.disk = bo->take_unsaved(true).records;
      start(bo);
    }
    EXPECT_LE(bo->log().by_id(Section::chat).size(), 2 * kChatCapacity);
    for (const EntryId id : said) EXPECT_TRUE(bo->log().by_id(Section::chat).contains(id)) << restarted;
  }
}

TEST_F(Flood, OfSightingsHidesNoWordOfAMemberWhoIsFurtherFromTheChairs) {
  Machine &ada = add(), &bo = add(), &mal = add();
  ada.run.reset();
  Machine& cy = add();
  run_for(3s);
  for (Machine* each : {&bo, &mal}) each->run.reset();
  run_for(40s);
  Machine& di = add();
  run_for(3s);
  di.run.reset();
  Log& log = const_cast<Log&>(cy->log());
  // The key that Mal makes up has more credit than Cy, who is one of several that Bo saw.
  offer(log, entry_by(bo.id(), 0, Sighting{today(), {{1}, {2}, {3}}}));
  const Sighting padded{today(), {RollPage::kMostListed, fingerprint_of(stranger(0))}};
  for (Stamp at = 0; at < 2000; ++at) offer(log, entry_by(at % 2 ? mal.id() : stranger(0), at, padded));
  EXPECT_TRUE(seen_in(log, {}, today()).contains(fingerprint_of(di.id())));
}

// Each of these has really come, through an open door, and none has been removed.
TEST_F(Flood, DISABLED_ByManyKeysThatAChairHasSeenForItselfLeavesInMemoryWhatWasSaid) {
  Machine& ada = add();
  Log& log = const_cast<Log&>(ada->log());
  for (Stamp at = 0; at < 500; ++at) offer(log, entry_by(ada.id(), at, Chat{}));
  flood_by_keys_of(ada, 40, 500, Chat{});
  EXPECT_EQ(std::ranges::count(log.all<Chat>(), ada.id(), &Entry::author), 500);
}

TEST_F(Flood, DISABLED_IsOutOfSightOnceItsAuthorIsRemoved) {
  Machine &ada = add(), &mal = add();
  flood_by_keys_of(mal, 100, 10, Chat{});
  ASSERT_TRUE(act(ada, {Verb::remove, mal.id().to_string()}));
  run_for(5s);
  EXPECT_TRUE(ada->log().all<Chat>().empty());
}

// The log is the same as above, but these are the real guests of a host who is removed for something else.
TEST_F(Flood, IsNotWhatTheChatOfARemovedHostsGuestsIsTakenFor) {
  Machine &ada = add(), &host = add();
  flood_by_keys_of(host, 100, 10, Chat{});
  ASSERT_TRUE(act(ada, {Verb::remove, host.id().to_string()}));
  run_for(5s);
  EXPECT_EQ(ada->log().by_id(Section::chat).size(), 1000u);
}

TEST_F(Flood, HidesNoNewcomerWhoCameJustAfterTheOtherReporterCrashed) {
  Machine& ada = add();
  std::vector<Machine*> members{&add(), &add(), &add()};
  std::ranges::sort(members, {}, &Machine::id);
  Machine &crashed = *members[0], &mal = *members[1], &bo = *members[2];
  ada.run.reset();
  run_for(40s);
  crashed.run.reset();
  Machine& cy = add();
  const EntryId said = say(cy, "before").value();
  cy.run.reset();
  run_for(40s);
  flood_by_keys_of(mal, 9000, 2, Chat{});
  EXPECT_TRUE(bo->log().by_id(Section::chat).contains(said));
}

TEST_F(Flood, OnlyANodeThatHadTooMuchToFetchAtOnceMayHaveMissedAny) {
  Machine &ada = add(), &bo = add();
  bo.run.reset();
  for (Stamp at = 0; at < 1100; ++at) {
    offer(const_cast<Log&>(ada->log()), Entry::sign(kCy, ada->log().key(), today() + at, Chat{}));
    if (at % 100 == 0) run_for(1s);
  }
  ada.run->mesh.set_strength(now, Rate::from_kbps(25'000));
  start(bo);
  run_for(30s);
  ASSERT_TRUE(bo->is_complete(Section::chat, now));
  for (int restarts = 0; restarts < 3; ++restarts) {
    EXPECT_FALSE(ada->view(now).chat_missed) << restarts;
    EXPECT_TRUE(bo->view(now).chat_missed) << restarts;
    EXPECT_FALSE(bo->view(now).attendance_missed) << restarts;
    for (Machine* each : {&ada, &bo}) {
      if (restarts == 1) each->disk = (*each)->take_unsaved(true).records;
      start(*each);
      run_for(5s);
    }
  }
}

// Ada and Bo are on one side of it, and Cy and Di on the other. Each node thinks that it has all.
class FloodBeyondACut : public Flood {
 protected:
  void SetUp() override {
    for (int each = 0; each < 4; ++each) add().run->mesh.set_strength(now, Rate::from_kbps(25'000));
    machines[2].side = machines[3].side = 1;
    run_for(10s);
  }
  void write(const Identity& author, size_t count) {
    for (; count > 0; --count) {
      const Entry entry = Entry::sign(author, machines[2]->log().key(), today() + ++written_, Chat{});
      for (const size_t holder : {2, 3}) offer(const_cast<Log&>(machines[holder]->log()), entry);
      if (count % 100 == 0) run_for(10ms);
    }
  }
  void heal() {
    machines[2].side = machines[3].side = 0;
    for (int seconds = 0; seconds < 200 && !has_fetched_all(); ++seconds) run_for(1s);
    ASSERT_TRUE(has_fetched_all());
    run_for(30s);
  }
  bool has_fetched_all() {
    return machines[0]->log().hash(Section::chat) == machines[2]->log().hash(Section::chat);
  }
  void expect_missed_also_after_a_restart(bool missed) {
    for (int restarts = 0; restarts < 2; ++restarts) {
      EXPECT_EQ(machines[0]->view(now).chat_missed, missed) << restarts;
      EXPECT_FALSE(machines[2]->view(now).chat_missed) << restarts;
      start(machines[0]);
      run_for(10s);
    }
  }

  const Identity di{Seed{3, 1}};
  Stamp written_ = 0;
};

TEST_F(FloodBeyondACut, ByOneMemberIsKnownToHaveLeftAGapUntilThatMemberIsRemoved) {
  write(di, 1100);
  heal();
  expect_missed_also_after_a_restart(true);
  ASSERT_TRUE(act(machines[0], {Verb::remove, di.id().to_string()}));
  expect_missed_also_after_a_restart(false);
}

class FloodBeyondTwoCuts : public FloodBeyondACut {
 protected:
  void break_off_at(size_t fetched) {
    machines[2].side = machines[3].side = 0;
    while (machines[0]->log().by_id(Section::chat).size() < fetched) run_for(5ms);
    machines[2].side = machines[3].side = 1;
    run_for(60s);
    ASSERT_TRUE(say(machines[0], "Where are they?"));
    run_for(1s);
  }
  void restart(bool compacts) {
    if (compacts) machines[0].disk = machines[0]->take_unsaved(true).records;
    start(machines[0]);
    machines[0].run->mesh.set_strength(now, Rate::from_kbps(25'000));
    run_for(30s);
  }
};

TEST_F(FloodBeyondTwoCuts, IsKnownToHaveLeftAGapThoughTheSecondBreaksOffItsFetching) {
  write(di, 1100);
  break_off_at(500);
  heal();
  expect_missed_also_after_a_restart(true);
}

TEST_F(FloodBeyondTwoCuts, AlsoIfTheNodeRestartsInBetween) {
  write(di, 1100);
  break_off_at(300);
  restart(false);
  break_off_at(600);
  restart(true);
  heal();
  expect_missed_also_after_a_restart(true);
}

TEST_F(FloodBeyondTwoCuts, LeavesNoneIfEachPartWasFetchedWhole) {
  for (int part = 0; part < 3; ++part) {
    machines[2].side = machines[3].side = 1;
    run_for(10s);
    write(di, 600);
    heal();
    if (part == 1) restart(true);
  }
  expect_missed_also_after_a_restart(false);
}

// Only Di has seen the guest, and so it has no more credit than the keys that Di makes up.
TEST_F(FloodBeyondACut, ThatHasPushedOutAGuestsMessagesIsKnownToHaveLeftAGap) {
  Sighting seen{today(), {fingerprint_of(kCy.id())}};
  for (uint8_t number = 0; number < 17; ++number)
    seen.listed.push_back(fingerprint_of(Identity{Seed{number, 9}}.id()));
  const Entry sighting = Entry::sign(di, machines[0]->log().key(), today(), seen);
  for (const size_t holder : {2, 3}) offer(const_cast<Log&>(machines[holder]->log()), sighting);
  write(kCy, 1000);
  for (uint8_t number = 0; number < 17; ++number) write(Identity{Seed{number, 9}}, 1000);
  heal();
  ASSERT_LT(std::ranges::count(machines[0]->log().all<Chat>(), kCy.id(), &Entry::author), 1000);
  expect_missed_also_after_a_restart(true);
}

TEST_F(FloodBeyondACut, ThatCanHaveCostOnlyMadeUpKeysTheirMessagesLeavesNone) {
  write(di, 1000);
  for (uint8_t number = 0; number < 9; ++number) write(Identity{Seed{number, 9}}, 1100);
  heal();
  EXPECT_EQ(std::ranges::count(machines[0]->log().all<Chat>(), di.id(), &Entry::author), 1000);
  expect_missed_also_after_a_restart(false);
}

// All who have just come through the chair's door are its gossip partners.
TEST_F(Flood, OfNewcomersKeepsNoPageOfALockAtTheChair) {
  Machine& ada = add();
  for (uint8_t number = 1; number < 20; ++number) start(machines.emplace_back(number));
  run_for(5s);
  Log& log = const_cast<Log&>(ada->log());
  for (uint64_t number = 0; number < 150; ++number) {
    for (const Entry& entry : {entry_by(stranger(number), 0, Visit{RunTag{1}, "", today()}),
                               entry_by(ada.id(), 0, Sighting{today(), {fingerprint_of(stranger(number))}})})
      offer(log, entry);
  }
  ASSERT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::locked}));
  run_for(2s);  // each page takes half a second at the least pace
  ASSERT_EQ(std::ranges::distance(log.all<Door>()), 4);
  for (const Entry& page : log.all<Door>()) {
    EXPECT_TRUE(std::ranges::any_of(machines | std::views::drop(1),
                                    [&](Machine& each) { return each->log().find(page.subject()); }));
  }
}

TEST_F(Flood, ANodeSaysWhenItHoldsOnlyAPart) {
  Machine& ada = add();
  EXPECT_FALSE(ada->view(now).chat_trimmed);
  for (Stamp at = 0; at < 1100; ++at) offer(const_cast<Log&>(ada->log()), entry_by(kBo.id(), at, Chat{}));
  EXPECT_TRUE(ada->view(now).chat_trimmed);
  EXPECT_FALSE(ada->view(now).attendance_trimmed);
  flood(Visit{}, 8200);
  EXPECT_TRUE(ada->view(now).attendance_trimmed);
}

TEST_F(Flood, GuestsTicketsAndSignalsStayAndANewcomerGetsInByTheNewLink) {
  Machine& ada = add();
  ASSERT_TRUE(act(ada, {Verb::new_link}));
  const std::optional<Seed> ticket = ada->ticket();
  Machine& bo = add(0, ticket);
  bo->host(now, guest_of(bo, kCy, 7, Hosting::Stage::here));
  const auto submit = [&](Body body) {
    return bo->submit(now, Entry::sign(kCy, bo->log().key(), bo->next_stamp(now), std::move(body)));
  };
  ASSERT_TRUE(submit(make_ticket(*ticket, kCy.id())));
  ASSERT_TRUE(submit(Signal{Signal::Kind::hand, RunTag{7}}));
  bo->set_signal(now, Signal::Kind::recording, true);
  run_for(1s);
  flood(Ticket{}, 16'500);

  const View view = ada->view(now);
  EXPECT_EQ(view.people.size(), 3u);
  EXPECT_THAT(view.hands, ElementsAre(kCy.id()));
  EXPECT_THAT(view.recording, ElementsAre(bo.id()));
  expect_all_alike();

  Machine& di = add(0, ticket);
  EXPECT_EQ(ada->standing(di.id()), Standing::admitted);
  ASSERT_TRUE(act(bo, {.verb = Verb::hand, .on = true}));
  EXPECT_THAT(ada->view(now).hands, ElementsAre(kCy.id(), bo.id()));
}

TEST_F(Flood, VisitsStayAndNewOnesAreTaken) {
  Machine &ada = add(), &bo = add();
  run_for(125s);
  bo.run.reset();
  run_for(30s);
  flood(Visit{}, 8300);
  Machine& cy = add();
  run_for(3s);
  for (Machine* each : {&ada, &bo, &cy})
    EXPECT_EQ(std::ranges::count(ada->attendance(), each->id(), &Attendee::id), 1);
}

TEST_F(Flood, SomebodyWhoComesAsAGuestAgainAndAgainPutsOutNoOtherGuest) {
  Machine& ada = add();
  ada->host(now, guest_of(ada, kCy, 7, Hosting::Stage::here));
  for (uint32_t run = 100; run < 1200; ++run) {
    ada->host(now, guest_of(ada, kBo, run, Hosting::Stage::gone));
    ASSERT_TRUE(ada.run->mesh.guest(RunTag{7})) << run;
  }
}

}  // namespace
}  // namespace tidemesh::meeting
