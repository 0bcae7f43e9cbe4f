// A visit runs from Join to Leave, and a guest who only watches costs the others next to nothing.

#include "meeting/gathering.h"
#include "meeting/history_rig.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Verb = Action::Verb;

class AVisit : public Gathering {
 protected:
  Machine& open_lobby(bool is_relay = false) {
    Machine& machine = machines.emplace_back(static_cast<uint8_t>(machines.size()));
    machine.joined = false;
    machine.is_relay = is_relay;
    start(machine);
    run_for(3s);
    return machine;
  }
  Date set_joined(Machine& machine, bool joined) {
    const Date date = today();
    machine->set_joined(now, joined);
    run_for(2s);
    return date;
  }
  bool lists(Machine& at, const PeerId& who) { return contains(at->view(now).people, who, &Person::id); }
};

TEST_F(AVisit, RunsFromJoinToLeaveAndNotForAsLongAsTheProgram) {
  Machine &ada = add(), &bo = open_lobby(), &cy = open_lobby();
  run_for(45s);
  EXPECT_FALSE(lists(ada, bo.id()));
  EXPECT_THAT(ada->view(now).relays, SizeIs(2));
  EXPECT_TRUE(ada->view(now).attendance_complete);
  const Date came = set_joined(bo, true);
  EXPECT_TRUE(lists(ada, bo.id()));
  run_for(8s);
  const Date went = set_joined(bo, false);
  EXPECT_FALSE(lists(ada, bo.id()));
  run_for(60s);
  for (Machine* each : {&bo, &cy}) each->run.reset();
  run_for(60s);
  const std::vector<Attendee> rows = rows_of(bo.id(), ada.run->meeting);
  ASSERT_THAT(rows, SizeIs(1));
  EXPECT_NEAR(rows[0].arrived, came, 200);
  EXPECT_EQ(rows[0].left, went);
  EXPECT_EQ(rows[0].end, Attendee::End::left);
  EXPECT_THAT(rows_of(cy.id(), ada.run->meeting), IsEmpty());
}

TEST_F(AVisit, BeginsAgainAtTheNextJoin) {
  Machine &ada = add(), &bo = add();
  for (const bool joined : {false, true}) set_joined(bo, joined);
  const std::vector<Attendee> rows = rows_of(bo.id(), ada.run->meeting);
  ASSERT_THAT(rows, SizeIs(2));
  EXPECT_EQ(rows[0].end, Attendee::End::left);
  EXPECT_EQ(rows[1].end, Attendee::End::present);
}

TEST_F(AVisit, PutsNobodyAtTheDoorBeforeTheyHaveGivenANameAndJoined) {
  Machine& ada = add();
  ASSERT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::waiting_room}));
  Machine& bo = open_lobby();
  EXPECT_THAT(ada->view(now).waiting, IsEmpty());
  std::ignore = act(ada, {.verb = Verb::admit, .all = true});
  EXPECT_EQ(ada->standing(bo.id()), Standing::waiting);
  bo.run->mesh.set_name(now, "Bo");
  set_joined(bo, true);
  ASSERT_THAT(ada->view(now).waiting, SizeIs(1));
  EXPECT_EQ(ada->view(now).waiting[0].name, "Bo");
  set_joined(bo, false);
  EXPECT_THAT(ada->view(now).waiting, IsEmpty());
}

TEST_F(AVisit, TakesTheSpotlightAndTheHandWithIt) {
  Machine &ada = add(), &bo = add();
  ASSERT_TRUE(act(ada, {Verb::spotlight, bo.id().to_string()}));
  ASSERT_TRUE(act(bo, {.verb = Verb::hand, .on = true}));
  set_joined(bo, false);
  EXPECT_FALSE(ada->view(now).spotlight);
  set_joined(bo, true);
  EXPECT_THAT(ada->view(now).hands, IsEmpty());
}

const Action kLock{.verb = Verb::door, .door = DoorMode::locked};

TEST_F(AVisit, IsWhatALockKeepsInAndNotTheRunOfTheProgram) {
  Machine &ada = add(), &left = open_lobby(), &never_joined = open_lobby(), &back = open_lobby();
  for (const bool joined : {true, false}) set_joined(left, joined);
  for (const bool joined : {true, false, true}) set_joined(back, joined);
  ASSERT_TRUE(act(ada, kLock));
  set_joined(back, false);
  for (Machine* each : {&left, &never_joined, &back}) set_joined(*each, true);
  for (Machine* at : {&ada, &back}) {
    EXPECT_EQ((*at)->standing(left.id()), Standing::locked_out);
    EXPECT_EQ((*at)->standing(never_joined.id()), Standing::locked_out);
    EXPECT_EQ((*at)->standing(back.id()), Standing::admitted);
  }
  EXPECT_EQ(left->standing(now), Standing::locked_out);
}

TEST_F(AVisit, ThatBeginsAMomentBeforeALockIsKeptIn) {
  Machine &ada = add(), &bo = open_lobby(), &cy = add();
  set_joined(cy, false);
  for (Machine* each : {&bo, &cy}) (*each)->set_joined(now, true);
  run_for(50ms);
  ASSERT_TRUE(act(ada, kLock));
  run_for(5s);
  for (Machine* each : {&bo, &cy}) EXPECT_TRUE(lists(ada, each->id()));
}

TEST_F(AVisit, IsNeededToComeBackByALinkThatWasReplaced) {
  Machine &ada = add(), &left = add(), &never_joined = open_lobby();
  set_joined(left, false);
  ASSERT_TRUE(act(ada, {Verb::new_link}));
  run_for(3s);
  EXPECT_EQ(ada->standing(left.id()), Standing::admitted);
  EXPECT_EQ(ada->standing(never_joined.id()), Standing::waiting);
}

TEST_F(AVisit, ThatARestartEndedJustBeforeALockLeavesItsOwnerWaitingInTheChairsSight) {
  Machine &ada = add(), &long_gone = add(), &bo = add();
  for (const auto& [each, time] : {std::pair{&long_gone, 310s}, {&bo, 2s}}) {
    (*each)->note_stop();
    (*each)->leave(now);
    run_for(1s);
    each->run->mesh.leave(now);
    run_for(200ms);
    each->run.reset();
    run_for(time);
  }
  ASSERT_TRUE(act(ada, kLock));
  for (Machine* each : {&long_gone, &bo}) start(*each);
  run_for(5s);
  EXPECT_EQ(long_gone->standing(now), Standing::locked_out);
  EXPECT_EQ(bo->view(now).doubt, Doubt::was_restarting);
  ASSERT_THAT(ada->view(now).waiting, SizeIs(1));
  ASSERT_TRUE(act(ada, {.verb = Verb::admit, .all = true, .in_doubt = true}));
  EXPECT_TRUE(lists(ada, bo.id()));
}

TEST_F(AVisit, IsNotPaidByARelayWhichStillWaitsAtTheDoorAndStaysThroughALock) {
  Machine &ada = add(), &early = open_lobby(true);
  ASSERT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::waiting_room}));
  Machine& late = open_lobby(true);
  ASSERT_THAT(ada->view(now).waiting, SizeIs(1));
  ASSERT_TRUE(act(ada, {.verb = Verb::admit, .who = late.id().to_string(), .text = "Relay"}));
  run_for(5s);
  EXPECT_TRUE(early->is_admitted() && late->is_admitted());
  EXPECT_THAT(ada->view(now).relays, SizeIs(2));
  EXPECT_THAT(ada->view(now).people, SizeIs(1));
  EXPECT_THAT(ada->attendance(), SizeIs(1));
}

class QuietGuestsTest : public AVisit {
 protected:
  static Identity guest(uint64_t number) { return Identity{derive_key({}, std::to_string(number))}; }
  Hosting seat(Machine& host, uint64_t number) {
    Pass pass{guest(number).id(), RunTag{++runs_}, host.run->mesh.self().run, today(), "Guest"};
    pass.signature = guest(number).sign(pass.signed_part(host->log().key(), host.id()));
    host->host(now, {pass});
    return {pass};
  }
  Machine& add_strong() {
    Machine& machine = machines.emplace_back(static_cast<uint8_t>(machines.size()));
    start(machine);
    machine.run->mesh.set_strength(now, Rate::from_kbps(25'000));
    run_for(3s);
    return machine;
  }

  uint32_t runs_ = 0;
};

TEST_F(QuietGuestsTest, AreListedAndCountedEverywhereButAreInNobodyElsesLogOrMesh) {
  for (int each = 0; each < 4; ++each) add_strong();
  for (uint64_t number = 0; number < 180; ++number, run_for(20ms)) seat(machines[1 + number % 3], number);
  run_for(2s);
  Machine& late = add_strong();
  for (Machine* each : {&machines[0], &late}) {
    const View view = (*each)->view(now);
    EXPECT_EQ(view.people.size(), 185u);
    EXPECT_EQ(view.head_count, 185u);
    EXPECT_FALSE(view.people_partial);
    EXPECT_EQ((*each)->attendance().size(), 185u);
    EXPECT_TRUE((*each)->log().all<Hosting>().empty());
    EXPECT_TRUE(each->run->mesh.guests().empty());
  }
}

struct ACrowd : QuietGuestsTest {
  // Returns the bytes that each member has sent for each guest.
  double gather(size_t hosts, size_t guests, Duration spacing) {
    while (machines.size() < hosts) {
      start(machines.emplace_back(static_cast<uint8_t>(machines.size())));
      machines.back().run->mesh.set_strength(now, Rate::from_kbps(25'000));
      run_for(100ms);
    }
    run_for(20s);
    const auto sent = [&] {
      double bytes = 0;
      for (Machine& each : machines) bytes += static_cast<double>(each.run->counters.meeting_bytes_sent);
      return bytes / static_cast<double>(hosts * guests);
    };
    const double before = sent();
    for (uint64_t number = 0; number < guests; ++number, run_for(spacing))
      seat(machines[number % hosts], number);
    const auto all_list_all = [&] {
      return std::ranges::all_of(machines,
                                 [&](Machine& each) { return each->present().size() == hosts + guests; });
    };
    const Instant last = now;
    while (!all_list_all() && now < last + 60s) run_for(100ms);
    fmt::print("all listed {:.1f} s after the last came, for {:.0f} bytes a guest and member\n",
               to_seconds(now - last), sent() - before);
    EXPECT_LE(now - last, 5s);
    return sent() - before;
  }
};

TEST_F(ACrowd, OfAThousandGuestsIsListedEverywhereInSecondsForAKilobyteEach) {
  EXPECT_LT(gather(20, 1000, 20ms), 1000);
}

TEST_F(ACrowd, IsCountedLongBeforeThinLinesHaveBroughtItsNames) {
  gather(12, 300, 5ms);
  for (Machine& each : machines) each.run->mesh.set_strength(now, Rate::from_kbps(1000));
  run_for(30s);
  for (uint64_t number = 300; number < 720; ++number) seat(machines[number % 12], number);
  run_for(5s);
  for (Machine& each : machines) EXPECT_EQ(each->head_count(), 732u);
  EXPECT_GE(std::ranges::count_if(machines, [](Machine& each) { return each->present().size() < 600; }), 10);
  run_for(60s);
  for (Machine& each : machines) EXPECT_EQ(each->present().size(), 732u);
  EXPECT_TRUE(machines[0]->log().all<Miscounted>().empty());
  for (Machine& each : machines) EXPECT_EQ(each->head_count(), 732u);
}

struct ACrowdWithALiar : ACrowd, testing::WithParamInterface<bool> {
  // No host is told the lie about itself. It comes as news, or as an answer that nobody asked for.
  void lie(uint64_t batch, uint8_t guests) {
    Mesh& liar = machines[1].run->mesh;
    const RunTag victim = machines[2].run->mesh.self().run;
    for (const Peer peer : liar.linked()) {
      if (liar.member(peer).run != victim)
        liar.post(peer, encode(GuestCounts{{{victim, batch, guests}}, GetParam()}));
    }
  }
};

TEST_P(ACrowdWithALiar, IsNeverCountedShort) {
  gather(6, 300, 5ms);
  lie(1000, 0);
  for (int step = 0; step < 100; ++step, run_for(20ms)) ASSERT_EQ(machines[0]->head_count(), 306u);
}

TEST_P(ACrowdWithALiar, IsMeanwhileCountedTooHighByNoMoreThanOneHostCanSeat) {
  gather(6, 300, 5ms);
  lie(1000, 255);
  size_t most = 0;
  for (int step = 0; step < 200; ++step, run_for(5ms)) most = std::max(most, machines[0]->head_count());
  EXPECT_EQ(most, 306u - 50 + kMostGuestsOfOneHost);
}

TEST_P(ACrowdWithALiar, IsCountedRightAgainWithinASecondAndStaysSo) {
  gather(6, 300, 5ms);
  lie(1000, 255);
  run_for(1s);
  for (uint64_t batch = 1001; batch < 1100; ++batch) {
    lie(batch, 255);
    run_for(50ms);
    for (Machine& each : machines) ASSERT_EQ(each->head_count(), 306u);
    run_for(1s);
  }
  EXPECT_TRUE(machines[0]->view(now).attendance_complete);
}

INSTANTIATE_TEST_SUITE_P(AsNews, ACrowdWithALiar, testing::Bool(), testing::PrintToStringParamName());

// Takes minutes: run it with --gtest_also_run_disabled_tests.
TEST_F(ACrowd, DISABLED_OfFiveThousandToo) { EXPECT_LT(gather(100, 4900, 20ms), 1000); }

TEST_F(QuietGuestsTest, AreNotCalledAllThereWhileALatecomerStillFetchesThem) {
  for (int each = 0; each < 3; ++each) add_strong();
  for (uint64_t number = 0; number < 120; ++number, run_for(100ms)) seat(machines[1 + number % 2], number);
  run_for(15s);
  Machine& late = machines.emplace_back(3);
  start(late);
  for (const Instant end = now + 10s; now < end; run_for(5ms)) {
    const View view = late->view(now);
    ASSERT_TRUE(view.standing != Standing::admitted || view.people_partial || view.people.size() == 124u);
  }
  EXPECT_FALSE(late->view(now).people_partial);
}

TEST_F(QuietGuestsTest, BecomeKnownAtOnceWhenTheySendOrSignal) {
  Machine &ada = add_strong(), &host = add_strong();
  Hosting speaker = seat(host, 0);
  const Hosting asker = seat(host, 1);
  run_for(1s);
  speaker.microphone = true;
  host->host(now, speaker);
  ASSERT_TRUE(host->submit(
      now, Entry::sign(guest(1), host->log().key(), today(), Signal{Signal::Kind::hand, asker.pass.run})));
  run_for(50ms);
  EXPECT_TRUE(ada.run->mesh.guest(speaker.pass.run));
  EXPECT_THAT(ada->view(now).hands, ElementsAre(guest(1).id()));
  EXPECT_EQ(ada->view(now).people.size(), 4u);
}

TEST_F(QuietGuestsTest, AreListedOnceAsTheyMoveAndNoLongerOnceTheyHaveGoneOrAreRemoved) {
  Machine &ada = add_strong(), &first = add_strong(), &second = add_strong();
  seat(first, 0);
  seat(first, 1);
  run_for(1s);
  first.run.reset();
  Hosting moved = seat(second, 0);
  run_for(1s);
  EXPECT_EQ(std::ranges::count(ada->view(now).people, guest(0).id(), &Person::id), 1);
  moved.stage = Hosting::Stage::gone;
  second->host(now, moved, End::goodbye);
  ASSERT_TRUE(act(ada, {Verb::remove, guest(1).id().to_string()}));
  EXPECT_FALSE(lists(ada, guest(0).id()));
  EXPECT_FALSE(lists(ada, guest(1).id()));
}

TEST_F(QuietGuestsTest, AreOnePersonWithOneVisitWhileTwoHostsHaveThem) {
  Machine &ada = add_strong(), &first = add_strong(), &second = add_strong();
  const auto expect_one = [&] {
    run_for(2s);
    EXPECT_EQ(std::ranges::count(ada->view(now).people, guest(0).id(), &Person::id), 1);
    EXPECT_EQ(ada->view(now).head_count, 4u);
    EXPECT_THAT(rows_of(guest(0).id(), ada.run->meeting),
                ElementsAre(testing::Field(&Attendee::end, Attendee::End::present)));
  };
  Hosting earlier = seat(first, 0);
  expect_one();
  for (const auto& [from, to] : {std::pair{&first, &second}, {&second, &first}}) {
    const Hosting later = seat(*to, 0);
    expect_one();
    (*from)->host(now, {std::exchange(earlier, later).pass, Hosting::Stage::gone}, End::unheard);
    expect_one();
  }
}

TEST_F(QuietGuestsTest, WhoPressedLeaveWithNoHostInReachPayAnotherVisit) {
  Machine &ada = add_strong(), &first = add_strong(), &second = add_strong();
  const Hosting earlier = seat(first, 0);
  run_for(5s);
  first->host(now, {earlier.pass, Hosting::Stage::gone}, End::unheard);
  run_for(4s);
  const Date left = today();
  const Entry goodbye = Entry::sign(guest(0), ada->log().key(), left, Goodbye{left});
  run_for(15s);
  ASSERT_TRUE(second->submit(now, goodbye));
  seat(second, 0);
  run_for(2s);
  EXPECT_THAT(rows_of(guest(0).id(), ada.run->meeting),
              ElementsAre(testing::Field(&Attendee::left, left),
                          testing::Field(&Attendee::end, Attendee::End::present)));
}

TEST_F(QuietGuestsTest, OfAClientDoNotAttendThroughTheirHostsSleep) {
  Machine& host = add_strong();
  const Hosting goes = seat(host, 0), stays = seat(host, 1);
  const auto hear_for = [&](Duration time) {
    for (const Instant end = now + time; now < end; run_for(500ms)) {
      for (const Hosting* each : {&goes, &stays}) host->hear_guest(now, each->pass.run);
    }
  };
  hear_for(10s);
  const Date slept = today();
  now += 24h;
  hear_for(6s);
  host->lose_guest(goes.pass.run, now - 1h);
  host->host(now, {goes.pass, Hosting::Stage::gone}, End::unheard);
  hear_for(2min);
  const auto ends_at_the_sleep = testing::Field(&Attendee::left, testing::Le(slept));
  EXPECT_THAT(rows_of(guest(0).id(), host.run->meeting), ElementsAre(ends_at_the_sleep));
  EXPECT_THAT(
      rows_of(guest(1).id(), host.run->meeting),
      ElementsAre(ends_at_the_sleep, testing::Field(&Attendee::arrived, testing::Ge(slept + kDay - 1000))));
}

TEST_F(QuietGuestsTest, AreKeptInByALockThoughTheirHostDiesBeforeItHasBadgedThem) {
  for (int each = 0; each < 5; ++each) add_strong();
  for (uint64_t number = 1; number < 240; ++number) seat(machines[1 + number % 4], number);
  run_for(10s);
  Machine &ada = machines[0], &host = machines[1];
  seat(host, 0);
  run_for(500ms);
  host.run.reset();
  ASSERT_THAT(ada->log().badges().badges_of(veil_of(ada->log().key(), guest(0).id())), IsEmpty());
  ASSERT_TRUE(act(ada, kLock));
  run_for(5s);
  EXPECT_EQ(machines[2]->standing(guest(0).id()), Standing::admitted);
  EXPECT_EQ(machines[2]->standing(guest(240).id()), Standing::locked_out);
}

TEST_F(QuietGuestsTest, CannotBeMadeUpUnderAnothersKey) {
  Machine &ada = add_strong(), &mal = add_strong();
  const RunTag run = mal.run->mesh.self().run;
  const Entry batch =
      Entry::sign(Identity{Seed{1, 1}}, mal->log().key(), today(),
                  GuestVisits{run, 1, 1, {{0, {kCy.id(), RunTag{7}, run, 1, "Cy"}, today()}}});
  mal.run->mesh.post(*mal.run->mesh.find(ada.id()), encode(Pushed{batch}));
  run_for(1s);
  EXPECT_FALSE(lists(ada, kCy.id()));
  EXPECT_THAT(rows_of(kCy.id(), ada.run->meeting), IsEmpty());
}

TEST_F(QuietGuestsTest, OfAHostThatCrashedAloneWereLastHeardWhenItsDiskSays) {
  Machine& ada = add();
  seat(ada, 0);
  run_for(60s);
  const Date crashed = today();
  ada.run.reset();
  now += 1h;
  start(ada);
  run_for(5s);
  const Attendee row = rows_of(guest(0).id(), ada.run->meeting).at(0);
  EXPECT_NEAR(row.left, crashed - 5000, 5200);
  EXPECT_EQ(row.end, Attendee::End::last_heard);
  EXPECT_EQ(row.witness, Witness::note);
}

struct AHostBeyondACut : QuietGuestsTest, testing::WithParamInterface<bool> {
  void SetUp() override {
    run_for(5s);
    host.side = 1;
    seat(host, 0);
    run_for(2s);
    if (GetParam()) host->leave(now);
    run_for(1s);
    host.run.reset();
    host.side = 0;
    run_for(15s);
  }
  bool lists_its_guest() { return !rows_of(guest(0).id(), ada.run->meeting).empty(); }

  Machine &ada = add(), &bo = add(), &host = add();
};

TEST_P(AHostBeyondACut, BringsItsLastVisitsWhenItIsBack) {
  EXPECT_FALSE(lists_its_guest());
  start(host);
  run_for(10s);
  EXPECT_TRUE(lists_its_guest());
}

INSTANTIATE_TEST_SUITE_P(SaysGoodbye, AHostBeyondACut, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace tidemesh::meeting
