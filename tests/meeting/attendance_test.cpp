#include "meeting/gathering.h"
#include "meeting/history_rig.h"
#include "meeting/room.h"
#include "mesh/parts.h"

namespace tidemesh::meeting {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

class Attendance : public Gathering {
 protected:
  void gather(size_t count) {
    while (machines.size() < count) add();
  }
  // Of its first visit.
  Date left(Machine& who, Machine& according_to) {
    const std::vector<Attendee> all = according_to->attendance();
    const auto found = std::ranges::find(all, who.id(), &Attendee::id);
    EXPECT_NE(found, all.end());
    return found == all.end() ? 0 : found->left;
  }
  Date crash(Machine& machine) {
    machine.run.reset();
    return today();
  }
  // As a changed node can, it passes on all that it listed before.
  void wake_unawares(Machine& machine) {
    machine.asleep = false;
    machine.run->mesh.parts_->vigil.next_wake_ = now;
  }
  static auto soon_after(Date date) { return AllOf(Ge(date), Le(date + 30'000)); }
  // Each is the witness of the one before.
  std::vector<Machine*> by_key() {
    std::vector<Machine*> all;
    for (Machine& machine : machines) all.push_back(&machine);
    std::ranges::sort(all, {}, &Machine::id);
    return all;
  }
};

TEST_F(Attendance, AnOldCopyOfAFolderDoesNotDateACrashThatNobodySawTooEarly) {
  gather(4);
  run_for(12s);
  const Bytes backup = machines[2].disk;
  run_for(60s);
  Date crashed = 0;
  for (Machine& each : machines) crashed = crash(each);
  machines[2].disk = backup;
  run_for(20s);
  for (Machine& each : machines) start(each);
  run_for(15s);
  EXPECT_THAT(left(machines[2], machines[0]), AllOf(Ge(crashed - 15'000), Le(crashed)));
}

// A camera is given up so late that nobody has yet written of it, and it is in nobody's last note.
TEST_F(Attendance, NorThatOfACameraAfterWhichEverybodyCrashed) {
  gather(4);
  Machine& camera = machines[2];
  camera.run->mesh.set_tracks(now, true, false);
  run_for(12s);
  const Bytes backup = camera.disk;
  run_for(60s);
  const Date crashed = crash(camera);
  run_for(55s);
  machines[1].disk = machines[1]->take_unsaved(true).records;
  for (Machine& each : machines) crash(each);
  camera.disk = backup;
  for (Machine* each : {&machines[1], &camera}) start(*each);
  run_for(15s);
  EXPECT_THAT(left(camera, machines[1]), AllOf(Ge(crashed - 11'000), Le(crashed)));
}

TEST_F(Attendance, SaysThatAVisitMayHaveGoneOnIfOnlyDisksTellOfItsEnd) {
  gather(4);
  Machine &ada = machines[0], &bo = machines[1];
  const Bytes bos_backup = bo.disk;
  run_for(40s);
  const Bytes adas_backup = ada.disk;
  run_for(60s);
  crash(ada);
  const Date crashed = crash(bo);
  run_for(60s);
  std::tie(ada.disk, bo.disk) = std::tie(adas_backup, bos_backup);
  ada.side = bo.side = 1;
  for (Machine* each : {&ada, &bo}) start(*each);
  run_for(15s);
  const auto row = [&] { return rows_of(bo.id(), ada.run->meeting).at(0); };
  EXPECT_NEAR(row().left, crashed - 70'000, 10'000);
  EXPECT_EQ(row().witness, Witness::note);
  ada.side = bo.side = 0;
  run_for(60s);
  EXPECT_THAT(row().left, soon_after(crashed));
  EXPECT_EQ(row().witness, Witness::link);
}

using AnAddress = Room;

// The newcomer is told of that run because it has inherited its NAT, and lists it for a moment.
TEST_F(AnAddress, ThatANewcomerInheritsDoesNotDateTheCrashOfItsLastOwner) {
  step = 20ms;
  gather(ada, bo, cy, di, mal);
  std::map<PeerId, Date> crashes;
  for (Laptop* each : {&bo, &cy, &di, &mal, &bo, &cy, &di, &mal}) {
    crashes[each->id] = today();
    stop(*each);
    pass(60s);
    each->disk.clear();
    each->seed = derive_key(each->seed, "another");
    each->id = Identity{each->seed}.id();
    start(*each);
    pass(60s);
  }
  for (const auto& [gone, crashed] : crashes)
    EXPECT_THAT(rows_of(gone, ada.run->meeting).at(0).left, AllOf(Ge(crashed), Le(crashed + 30'000)));
}

TEST_F(Attendance, ThoseWhoWaitAtTheDoorHideNobodysCrash) {
  gather(6);
  ASSERT_TRUE(act(machines[0], {.verb = Action::Verb::door, .door = DoorMode::waiting_room}));
  gather(14);
  Date crashed = 0;
  for (const size_t member : {2, 3, 4, 5}) crashed = crash(machines[member]);
  run_for(45s);
  EXPECT_EQ(machines[0].run->mesh.members().size(), 1u);
  for (const size_t member : {2, 3, 4, 5})
    EXPECT_THAT(left(machines[member], machines[0]), soon_after(crashed));
}

TEST_F(Attendance, ThoseWhoCrashAtTheDoorNoLongerWaitThere) {
  gather(2);
  ASSERT_TRUE(act(machines[0], {.verb = Action::Verb::door, .door = DoorMode::waiting_room}));
  gather(14);
  for (size_t waiter = 2; waiter < 14; waiter += 2) crash(machines[waiter]);
  run_for(40s);
  EXPECT_EQ(machines[0].run->mesh.outsiders().size(), 6u);
  run_for(3min);
  EXPECT_EQ(machines[0].run->mesh.outsiders().size(), 6u);
}

TEST_F(Attendance, ACrashShowsNoLaterForOutagesThatItsMemberCameBackFrom) {
  gather(4);
  for (const Duration outage : {13s, 23s}) {
    machines[2].asleep = true;
    run_for(outage);
    machines[2].asleep = false;
    run_for(8s);
  }
  crash(machines[2]);
  run_for(30s);
  EXPECT_EQ(machines[0].run->mesh.members().size(), 2u);
}

// Members watch each other in the order of their runs.
struct AWatchedMember : Attendance {
  void SetUp() override {
    gather(4);
    run_for(30s);
  }
  uint32_t way_round_from(const Machine& other) {
    return static_cast<uint32_t>(run_) - static_cast<uint32_t>(other.run->mesh.self().run);
  }
  Machine& watcher() {
    Machine* nearest = nullptr;
    for (Machine& each : machines) {
      if (!each.run || &each == &machines[1]) continue;
      if (!nearest || way_round_from(each) < way_round_from(*nearest)) nearest = &each;
    }
    return *nearest;
  }
  void start_as_watcher(Machine& newcomer) {
    for (int tries = 0; tries < 20'000 && &watcher() != &newcomer; ++tries) start(newcomer);
    ASSERT_EQ(&watcher(), &newcomer);
  }
  Machine& member() {
    if (machines[1].run) run_ = machines[1].run->mesh.self().run;
    return machines[1];
  }

  RunTag run_{};
};

TEST_F(AWatchedMember, IsSeenToCrashThoughItsWatcherHasLongBeenUnableToReachIt) {
  Machine& gone = member();
  gone.out_of_reach = &watcher();
  run_for(80s);
  const Date crashed = crash(gone);
  run_for(45s);
  EXPECT_THAT(left(gone, machines[0]), soon_after(crashed));
}

TEST_F(AWatchedMember, AlsoIfNorCanTheOneWhomItWatches) {
  Machine& gone = member();
  Machine* next = &watcher();
  for (Machine& each : machines) next = way_round_from(each) > way_round_from(*next) ? &each : next;
  watcher().out_of_reach = next->out_of_reach = &gone;
  run_for(180s);
  const Date crashed = crash(gone);
  run_for(45s);
  EXPECT_THAT(left(gone, machines[0]), soon_after(crashed));
}

TEST_F(AWatchedMember, IsSeenToCrashThoughNewcomersKeepTakingItsWatchersPlace) {
  Machine& gone = member();
  const Date crashed = crash(gone);
  for (int newcomers = 0; newcomers < 3; ++newcomers) {
    run_for(8s);
    Machine& newcomer = machines.emplace_back(static_cast<uint8_t>(machines.size()));
    start_as_watcher(newcomer);
  }
  run_for(60s);
  EXPECT_THAT(left(gone, machines[0]), soon_after(crashed));
}

TEST_F(Attendance, ACrowdThatVanishesAtOnceIsAllSeenToLeaveThen) {
  while (machines.size() < 60) {
    start(machines.emplace_back(static_cast<uint8_t>(machines.size())));
    run_for(100ms);
  }
  const auto have_all_visits = [&] {
    return machines[0]->attendance().size() == machines.size() &&
           machines[1]->attendance().size() == machines.size();
  };
  run_for(40s);
  for (int waits = 0; waits < 30 && !have_all_visits(); ++waits) run_for(5s);
  Date crashed = 0;
  for (size_t each = 2; each < machines.size(); ++each) crashed = crash(machines[each]);
  run_for(120s);
  for (size_t each = 2; each < machines.size(); ++each)
    EXPECT_THAT(left(machines[each], machines[0]), soon_after(crashed)) << each;
}

TEST_F(Attendance, WhereNotAllAreLinkedACrashIsStillSoonDatedBySomebodyWhoWas) {
  while (machines.size() < 60) {
    start(machines.emplace_back(static_cast<uint8_t>(machines.size())));
    run_for(100ms);
  }
  run_for(90s);
  ASSERT_LT(machines[30].run->mesh.linked().size(), 45u);
  Date crashed = 0;
  for (size_t each = 10; each < 20; ++each) crashed = crash(machines[each]);
  run_for(70s);
  for (size_t each = 10; each < 20; ++each) {
    const Attendee row = rows_of(machines[each].id(), machines[0].run->meeting).at(0);
    EXPECT_THAT(row.left, soon_after(crashed)) << each;
    EXPECT_EQ(row.witness, Witness::link) << each;
  }
}

// Its watcher suspects it now and then, and it refutes that.
TEST_F(Attendance, SomebodyWhomOthersCannotReachStaysOnEveryList) {
  gather(3);
  Machine& far = machines.emplace_back(3);
  far.only_door = &machines[0];
  far.out_of_reach = &machines[1];
  machines[2].out_of_reach = &far;
  start(far);
  run_for(5s);
  for (const Instant end = now + 80s; now < end; run_for(5ms)) {
    for (Machine& each : machines) ASSERT_EQ(each.run->mesh.members().size(), 3u) << +each.number;
  }
}

// The laptop has slept through the crash, and tells the restarted node of somebody who has long gone.
TEST_F(Attendance, ANodeThatCameOnlyAfterACrashDoesNotDateIt) {
  gather(3);
  Machine &witness = machines[0], &gone = machines[1], &laptop = machines[2];
  run_for(30s);
  laptop.asleep = true;
  const Date crashed = crash(gone);
  crash(witness);
  run_for(30s);
  laptop.asleep = false;
  start(witness);
  run_for(90s);
  EXPECT_LE(left(gone, witness), crashed + 30'000);
}

TEST_F(Attendance, SomebodyWhoRestartsAtOnceIsSeenToHaveLeft) {
  gather(3);
  const Date crashed = crash(machines[1]);
  run_for(2s);
  start(machines[1]);
  run_for(5s);
  EXPECT_THAT(left(machines[1], machines[0]), soon_after(crashed));
}

TEST_F(Attendance, SomebodyWhoWasGivenUpAndCameBackHasNotLeft) {
  gather(3);
  Machine &ada = machines[0], &bo = machines[1];
  bo.asleep = true;
  run_for(40s);
  ASSERT_NE(left(bo, ada), 0u);
  bo.asleep = false;
  run_for(20s);
  for (Machine& each : machines) crash(each);
  start(ada);
  EXPECT_EQ(left(bo, ada), 0u);
}

// Bo's node runs on while he is away.
struct AnAbsence : Attendance {
  void SetUp() override { gather(3); }
  std::vector<Attendee> rows(Machine& according_to) {
    std::vector<Attendee> all = according_to->attendance();
    std::erase_if(all, [&](const Attendee& each) { return each.id != machines[1].id(); });
    return all;
  }
  Date go(const std::function<void()>& away) {
    const Date went = today();
    away();
    run_for(45s);
    const Date seen = left(machines[1], machines[0]);
    EXPECT_THAT(seen, soon_after(went));
    return seen;
  }
  Date sleep() {
    return go([&] { machines[1].asleep = true; });
  }
  Date remove() {
    return go([&] { order(Action::Verb::remove); });
  }
  void order(Action::Verb verb) {
    ASSERT_TRUE(act(machines[0], {.verb = verb, .who = machines[1].id().to_string(), .text = "Bo"}));
  }
  Date stop() {
    const Date stopped = today();
    machines[1]->leave(now);
    run_for(1s);
    crash(machines[1]);
    return stopped;
  }
  void expect_locked_out() {
    ASSERT_TRUE(act(machines[0], {.verb = Action::Verb::door, .door = DoorMode::locked}));
    EXPECT_NE(machines[0]->standing(machines[1].id()), Standing::admitted);
  }
  void pass_days() {
    for (const size_t each : {0, 2}) crash(machines[each]);
    now += 48h;
    for (const size_t each : {0, 2}) start(machines[each]);
    run_for(10s);
  }
  void expect_two_visits(const auto& first_ended) {
    const Date back = today();
    run_for(40s);
    for (Machine& each : machines) {
      const std::vector<Attendee> all = rows(each);
      ASSERT_EQ(all.size(), 2u);
      EXPECT_THAT(all[0].left, first_ended);
      EXPECT_THAT(all[1].arrived, AllOf(Ge(back - 1000), Le(back + 30'000)));
      EXPECT_EQ(all[1].left, 0u);
    }
  }
};

TEST_F(AnAbsence, OfDaysInASleepEndsAVisit) {
  const Date went = sleep();
  pass_days();
  machines[1].asleep = false;
  expect_two_visits(went);
  const Date crashed = crash(machines[1]);
  run_for(45s);
  EXPECT_EQ(rows(machines[0]).front().left, went);
  EXPECT_THAT(rows(machines[0]).back().left, soon_after(crashed));
}

TEST_F(AnAbsence, LeavesNobodyOfYesterdayOnAListThatIsCalledSure) {
  Machine &sleeper = machines[1], &leaver = machines[2];
  sleep();
  leaver->leave(now);
  run_for(1s);
  for (const size_t each : {0, 2}) crash(machines[each]);
  now += 24h;
  start(machines[0]);
  run_for(10s);
  sleeper.asleep = false;
  for (const Instant end = now + 40s; now < end;) {
    run_for(500ms);
    const View view = sleeper->view(now);
    ASSERT_TRUE(view.standing != Standing::admitted || view.people_partial || view.people.size() == 2);
  }
  EXPECT_FALSE(sleeper->view(now).people_partial);
}

TEST_F(AnAbsence, DISABLED_LeavesNobodyOfYesterdayListedOnceTheirSealHasCome) {
  sleep();
  machines[2]->leave(now);
  run_for(1s);
  for (const size_t each : {0, 2}) crash(machines[each]);
  now += 24h;
  start(machines[0]);
  run_for(10s);
  machines[1].asleep = false;
  run_for(10s);
  EXPECT_EQ(machines[1]->view(now).people.size(), 2u);
}

TEST_F(AnAbsence, ThatNobodySawEndsAVisitToo) {
  const Date went = today();
  machines[1].asleep = true;
  pass_days();
  machines[1].asleep = false;
  expect_two_visits(AllOf(Ge(went - 1000), Le(went)));
}

TEST_F(AnAbsence, IsNotUndoneByStoppingTheNodeAsItWakes) {
  const Date went = sleep();
  pass_days();
  machines[1].asleep = false;
  machines[1]->leave(now);
  run_for(1s);
  crash(machines[1]);
  run_for(1s);
  start(machines[1]);
  run_for(10s);
  EXPECT_EQ(left(machines[1], machines[0]), went);
}

TEST_F(AnAbsence, ThatOnlyTheDateShowsEndsAVisit) {
  const Date went = sleep();
  machines[1].asleep = false;
  machines[1]->set_date(now, today() + kDay);
  run_for(40s);
  ASSERT_EQ(rows(machines[0]).size(), 2u);
  EXPECT_EQ(rows(machines[0]).front().left, went);
}

TEST_F(AnAbsence, IsNotWhatAClockThatIsSetMakes) {
  run_for(10s);
  machines[1]->set_date(now, today() + kDay);
  run_for(40s);
  EXPECT_EQ(rows(machines[0]).size(), 1u);
}

TEST_F(AnAbsence, BehindALongCutEndsAVisit) {
  const Date went = go([&] { machines[1].side = 1; });
  run_for(6min);
  machines[1].side = 0;
  expect_two_visits(went);
}

TEST_F(AnAbsence, BehindACutDoesNotBeginOnlyWhenTheNodeIsStopped) {
  const Date went = go([&] { machines[1].side = 1; });
  run_for(6min);
  stop();
  machines[1].side = 0;
  start(machines[1]);
  expect_two_visits(went);
  EXPECT_EQ(rows(machines[0]).front().end, Attendee::End::last_heard);
}

TEST_F(AnAbsence, ByARemovalBehindACutDoesNotBeginOnlyWhenTheNodeIsStopped) {
  machines[1].side = 1;
  const Date went = remove();
  stop();
  machines[1].side = 0;
  order(Action::Verb::admit);
  start(machines[1]);
  expect_two_visits(went);
}

TEST_F(AnAbsence, ThatIsOverDoesNotDateTheGoodbyeOfTheLastToLeave) {
  go([&] { machines[1].side = 1; });
  machines[1].side = 0;
  run_for(40s);
  for (const size_t each : {0, 2}) crash(machines[each]);
  run_for(6min);
  const Date stopped = stop();
  for (Machine& each : machines) start(each);
  expect_two_visits(stopped);
}

TEST_F(AnAbsence, IsNotWhatLeavingSoonAfterAClockIsSetMakes) {
  machines[1]->set_date(now, today() - kDay / 24);
  run_for(10s);
  machines[1]->set_date(now, today());
  run_for(3s);
  const Date stopped = stop();
  run_for(45s);
  EXPECT_EQ(left(machines[1], machines[0]), stopped);
  expect_locked_out();
}

TEST_F(AnAbsence, ThatOnlyTheDateShowsIsNotUndoneByAGoodbye) {
  run_for(10s);
  const Date went = today();
  machines[1]->set_date(now, today() + kDay);
  stop();
  start(machines[1]);
  run_for(10s);
  EXPECT_THAT(left(machines[1], machines[0]), AllOf(Ge(went - 1000), Le(went)));
  EXPECT_EQ(rows(machines[0]).front().end, Attendee::End::left);
}

TEST_F(AnAbsence, ByARemovalThatIsSoonTakenBackEndsAVisitAllTheSame) {
  const Date went = remove();
  order(Action::Verb::admit);
  expect_two_visits(went);
}

TEST_F(AnAbsence, ByARemovalThatIsSoonTakenBackLeavesNoMarkOnceThatVisitEnds) {
  remove();
  order(Action::Verb::admit);
  run_for(40s);
  machines[1]->leave(now);
  run_for(2s);
  ASSERT_EQ(rows(machines[0]).size(), 2u);
  for (const Attendee& row : rows(machines[0])) {
    EXPECT_NE(row.left, 0u);
    EXPECT_TRUE(row.admitted);
  }
}

TEST_F(AnAbsence, FromTheStartLeavesNoRowThoughTheClockIsThenSetBack) {
  machines[1]->stay_until_leave();
  machines[1]->withdraw_visit(now);
  run_for(20s);
  for (Machine& each : machines) EXPECT_THAT(rows(each), testing::IsEmpty());
  for (Machine& each : machines) each->set_date(now, today() - kDay / 24);
  run_for(20s);
  machines[1]->set_joined(now, true);
  run_for(5s);
  for (Machine& each : machines) {
    ASSERT_EQ(rows(each).size(), 1u);
    EXPECT_NEAR(static_cast<double>(today() - kDay / 24 - rows(each)[0].arrived), 5000, 1000);
  }
}

TEST_F(AnAbsence, ByALongRemovalEndsAVisit) {
  const Date went = remove();
  run_for(5min);
  order(Action::Verb::admit);
  expect_two_visits(went);
}

TEST_F(AnAbsence, ByARemovalDoesNotBeginOnlyWhenTheNodeIsStopped) {
  const Date went = remove();
  machines[1]->leave(now);
  run_for(1s);
  crash(machines[1]);
  order(Action::Verb::admit);
  start(machines[1]);
  expect_two_visits(went);
}

TEST_F(AnAbsence, ByARemovalDoesNotBeginOnlyWhenTheNodeIsKilled) {
  const Date went = remove();
  crash(machines[1]);
  order(Action::Verb::admit);
  start(machines[1]);
  expect_two_visits(went);
}

// It is shut out again before all that it wrote on its return has spread.
TEST_F(AnAbsence, KeepsTheEndOfTheFirstVisitThoughTheReturnIsHalfTold) {
  const Date went = remove();
  run_for(5min);
  const Archive& archive = machines[0]->history().archive();
  const auto held = [&] {
    std::vector<Entry> entries;
    for (const Archive::Item& item : archive.between(Section::visits, {}, kBeyondAll))
      entries.push_back(*archive.find(item.position.second));
    return entries;
  };
  const std::vector<Entry> before = held();
  order(Action::Verb::admit);
  run_for(10s);
  ASSERT_GT(held().size(), before.size());
  for (const Entry& only_news : held()) {
    meeting::Attendance told;
    for (const Entry& entry : before) told.add(entry);
    told.add(only_news);
    const std::vector<Attendee> all = told.rows([](const PeerId&, RunTag) { return false; }, {});
    const auto first = std::ranges::find(all, machines[1].id(), &Attendee::id);
    ASSERT_NE(first, all.end());
    EXPECT_THAT(first->left, AllOf(Ge(went - 1000), Le(went + 1000)));
  }
}

TEST_F(AnAbsence, OfOthersDoesNotDateTheGoodbyeOfTheLastToLeave) {
  gather(5);
  run_for(10s);
  machines[3].side = machines[4].side = 1;
  run_for(90s);
  for (const size_t each : {0, 2}) {
    machines[each]->leave(now);
    run_for(1s);
    machines[each].run->mesh.leave(now);
    run_for(1s);
    crash(machines[each]);
  }
  run_for(30s);
  const Date stopped = stop();
  machines[3].side = machines[4].side = 0;
  start(machines[1]);
  run_for(60s);
  EXPECT_EQ(left(machines[1], machines[3]), stopped);
}

TEST_F(Attendance, ALaptopThatWakesAloneWitnessesNothing) {
  gather(4);
  Machine &gone = *by_key()[0], &witness = *by_key()[1], &sleeper = *by_key()[3];
  sleeper.asleep = true;
  const Date crashed = crash(gone);
  run_for(60s);
  sleeper.asleep = false;
  sleeper.side = 1;
  run_for(60s);
  sleeper.side = 0;
  run_for(30s);
  EXPECT_THAT(left(gone, witness), soon_after(crashed));
  EXPECT_EQ(words_as_watcher(sleeper.run->meeting, sleeper.id()), 0u);
}

TEST_F(Attendance, ALaptopThatWakesInTheCallDoesNotDateWhatItSleptThrough) {
  gather(4);
  Machine &gone = *by_key()[0], &sleeper = *by_key()[1], &witness = *by_key()[2];
  sleeper.asleep = true;
  run_for(40s);
  const Date crashed = crash(gone);
  run_for(60s);
  sleeper.asleep = false;
  run_for(60s);
  EXPECT_THAT(left(gone, witness), soon_after(crashed));
}

TEST_F(Attendance, SomebodyWhoIsCutOffWitnessesNothingAndThoseWhomAnIslandGaveUpHaveNotLeft) {
  gather(5);
  machines[2].side = 1;
  machines[3].side = machines[4].side = 2;
  run_for(70s);
  EXPECT_EQ(words_as_watcher(machines[2].run->meeting, machines[2].id()), 0u);
  for (Machine& each : machines) each.side = 0;
  run_for(40s);
  for (Machine& each : machines) crash(each);
  start(machines[0]);
  for (Machine& each : machines) EXPECT_EQ(left(each, machines[0]), 0u);
}

TEST_F(Attendance, SomebodyWhoseWitnessCrashesJustAfterThemIsStillSeenToLeave) {
  gather(4);
  const std::vector<Machine*> all = by_key();
  const Date crashed = crash(*all[0]);
  run_for(8s);
  crash(*all[1]);
  run_for(40s);
  EXPECT_THAT(left(*all[0], *all[3]), soon_after(crashed));
}

TEST_F(Attendance, ThoseWhoCrashTogetherAreAllSeenToLeaveThoughEachIsTheNextOnesWitness) {
  for (const size_t crashing : {3, 6}) {
    machines.clear();
    gather(crashing + 2);
    const std::vector<Machine*> all = by_key();
    std::vector<Date> crashed;
    for (size_t each = 0; each < crashing; ++each, run_for(1s)) crashed.push_back(crash(*all[each]));
    run_for(55s);
    for (size_t each = 0; each < crashing; ++each)
      EXPECT_THAT(left(*all[each], *all.back()), soon_after(crashed[each])) << each << " of " << crashing;
  }
}

TEST_F(Attendance, SomebodyWhoseFirstWitnessesAllSleptThroughItIsStillSeenToLeave) {
  gather(6);
  const std::vector<Machine*> all = by_key();
  const Date crashed = crash(*all[0]);
  for (const bool asleep : {true, false}) {
    for (const size_t each : {1, 2, 3}) all[each]->asleep = asleep;
    run_for(asleep ? 6s : 70s);
  }
  EXPECT_THAT(left(*all[0], *all[5]), soon_after(crashed));
}

TEST_F(Attendance, AStandInDoesNotGiveTheTimeOfAnAbsenceThatHasEnded) {
  gather(3);
  const std::vector<Machine*> all = by_key();
  all[0]->asleep = true;
  while (all[2]->run->mesh.find(all[0]->id())) run_for(100ms);
  all[0]->asleep = false;
  run_for(40s);
  for (Machine& each : machines) crash(each);
  start(*all[2]);
  EXPECT_EQ(left(*all[0], *all[2]), 0u);
}

TEST_F(Attendance, ARelayThatHasRunForDaysAndCrashedUnseenIsOnTheDoorsRoll) {
  gather(3);
  Machine &chair = machines[0], &relay = machines[1], &other = machines[2];
  run_for(10s);
  for (Machine& each : machines) each->set_date(now, today() + (each.clock_ahead = 2 * kDay));
  run_for(40s);
  for (Machine& each : machines) crash(each);
  for (Machine* each : {&chair, &other}) start(*each);
  run_for(40s);
  ASSERT_EQ(left(relay, chair), 0u);
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  EXPECT_EQ(chair->standing(relay.id()), Standing::admitted);
}

// The nodes of a gathering have measured no upload, so the log gets the least pace that there is.
TEST_F(Attendance, AVisitSpreadsFromANodeWhoseLineIsFullOfChat) {
  gather(4);
  for (int turn = 0; turn < 60; ++turn, run_for(500ms)) {
    if (turn == 10) start(machines.emplace_back(4));
    for (Machine& each : machines)
      std::ignore = each->act(now, {.verb = Action::Verb::say, .text = std::string(300, 'x')});
  }
  EXPECT_EQ(left(machines[4], machines[0]), 0u);
}

// The laptop still has the announcement of somebody whom the others forgot long ago, and lists them again.
struct AGhost : Attendance {
  Machine& haunt(bool was_seen_to_go) {
    gather(4);
    Machine &gone = *by_key()[0], &laptop = *by_key()[3];
    laptop.asleep = true;
    crashed = crash(gone);
    if (was_seen_to_go) run_for(60s);
    for (const size_t place : {1, 2}) crash(*by_key()[place]);
    now += 1h;
    for (const size_t place : {1, 2}) start(*by_key()[place]);
    run_for(150s);
    wake_unawares(laptop);
    run_for(5s);
    EXPECT_TRUE(by_key()[1]->run->mesh.find(gone.id()));
    run_for(60s);
    return gone;
  }
  Date crashed = 0;
};

TEST_F(AGhost, DoesNotLeaveASecondTime) {
  Machine& gone = haunt(true);
  EXPECT_THAT(left(gone, *by_key()[1]), soon_after(crashed));
}

TEST_F(AGhost, OfSomebodyWhoOnlyEverWaitedIsOnNoRoll) {
  gather(3);
  Machine &chair = machines[0], &other = machines[1], &laptop = machines[2];
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::waiting_room}));
  Machine& eve = add();
  laptop.asleep = true;
  for (Machine* each : {&eve, &chair, &other}) crash(*each);
  now += 1h;
  for (Machine* each : {&chair, &other}) start(*each);
  run_for(10s);
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::open}));
  wake_unawares(laptop);
  run_for(8s);
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  EXPECT_NE(standing_of(chair->log(), eve.id(), today()), Standing::admitted);
  run_for(1500ms);  // for which a badge is waited for
  EXPECT_NE(chair->standing(eve.id()), Standing::admitted);
}

TEST_F(AGhost, IsNotSpreadByALaptopThatWakes) {
  gather(3);
  Machine &chair = machines[0], &other = machines[1], &laptop = machines[2];
  Machine& gone = add();
  laptop.asleep = true;
  for (Machine* each : {&gone, &chair, &other}) crash(*each);
  now += 1h;
  for (Machine* each : {&chair, &other}) start(*each);
  run_for(10s);
  laptop.asleep = false;
  for (int step = 0; step < 300; ++step, run_for(100ms)) ASSERT_FALSE(chair.run->mesh.find(gone.id()));
  EXPECT_TRUE(chair.run->mesh.find(laptop.id()));
}

TEST_F(AGhost, IsNotPutOnTheRollByAChairWhoWakes) {
  gather(3);
  Machine &chair = machines[0], &other = machines[1], &gone = machines[2];
  chair.asleep = true;
  gone->leave(now);
  run_for(1s);
  for (Machine* each : {&gone, &other}) crash(*each);
  now += 1h;
  start(other);
  run_for(10s);
  chair.asleep = false;
  run_for(100ms);
  bool is_locked = false;
  for (int step = 0; step < 100 && !is_locked; ++step, run_for(100ms))
    is_locked = !chair.run->mesh.linked().empty() &&
                chair->act(now, {.verb = Action::Verb::door, .door = DoorMode::locked});
  ASSERT_TRUE(is_locked);
  run_for(120s);
  EXPECT_EQ(other->standing(gone.id()), Standing::locked_out);
  EXPECT_EQ(chair->standing(other.id()), Standing::admitted);
}

TEST_F(AGhost, IsNotWhatTheLivingAreTakenForWhenAllHaveSlept) {
  gather(4);
  now += 1h;
  run_for(5s);
  Machine& newcomer = machines.emplace_back(4);
  newcomer.only_door = &machines[1];
  newcomer.out_of_reach = &machines[2];
  start(newcomer);
  run_for(3s);
  EXPECT_EQ(newcomer.run->mesh.members().size(), 4u);
  ASSERT_TRUE(act(machines[0], {.verb = Action::Verb::door, .door = DoorMode::locked}));
  run_for(120s);
  for (Machine& each : machines) EXPECT_EQ(machines[1]->standing(each.id()), Standing::admitted);
}

// Seven of twelve go while the chair sleeps.
struct AChairWhoWakes : Attendance {
  void SetUp() override {
    gather(12);
    machines[0].asleep = true;
  }
  void go(bool with_goodbye) {
    for (size_t goer = 5; goer < 12; ++goer) {
      if (with_goodbye) {
        machines[goer]->leave(now);
        run_for(2s);
        machines[goer].run->mesh.leave(now);
        run_for(200ms);
      }
      crash(machines[goer]);
    }
  }
  void wake_after(Duration sleep) {
    run_for(sleep);
    machines[0].asleep = false;
  }
  size_t listed() { return machines[0].run->mesh.members().size(); }
};

TEST_F(AChairWhoWakes, DropsAtOnceThoseWhoSaidGoodbye) {
  go(true);
  wake_after(40s);
  run_for(2s);
  EXPECT_EQ(listed(), 4u);
}

TEST_F(AChairWhoWakes, LocksOutThoseWhoSaidGoodbyeThoughItStopsAtOnce) {
  go(true);
  wake_after(40s);
  run_for(2s);
  ASSERT_TRUE(machines[0]->act(now, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  run_for(500ms);
  crash(machines[0]);
  run_for(10s);
  for (size_t each = 1; each < 12; ++each)
    EXPECT_EQ(machines[1]->standing(machines[each].id()),
              each < 5 ? Standing::admitted : Standing::locked_out);
}

TEST_F(AChairWhoWakes, SoonDropsThoseWhoCrashed) {
  go(false);
  wake_after(90s);
  run_for(20s);
  EXPECT_EQ(listed(), 4u);
}

TEST_F(AChairWhoWakes, SoonDropsThoseWhomTheOthersHaveForgotten) {
  go(true);
  now += 1h;
  wake_after(60s);
  run_for(35s);
  EXPECT_EQ(listed(), 4u);
  EXPECT_EQ(machines[1].run->mesh.members().size(), 4u);
}

// The chair cannot tell it from a newcomer yet.
struct AFreshGhost : Attendance {
  void SetUp() override {
    gather(3);
    Machine &chair = machines[0], &other = machines[1], &laptop = machines[2];
    ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::waiting_room}));
    Machine& eve = add();
    laptop.asleep = true;
    for (Machine* each : {&eve, &chair, &other}) crash(*each);
    now += 1h;
    for (Machine* each : {&chair, &other}) start(*each);
    run_for(10s);
    ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::open}));
    wake_unawares(laptop);
    for (int step = 0; step < 100 && !chair.run->mesh.find(eve.id()); ++step) run_for(100ms);
    ASSERT_TRUE(chair.run->mesh.find(eve.id()));
  }
};

TEST_F(AFreshGhost, IsStruckOffThoughTheChairsNodeIsRestarted) {
  Machine &chair = machines[0], &other = machines[1], &eve = machines[3];
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  start(chair);
  run_for(120s);
  EXPECT_EQ(other->standing(eve.id()), Standing::locked_out);
}

TEST_F(AFreshGhost, AndSoItIsOnALaterDay) {
  Machine &chair = machines[0], &other = machines[1], &laptop = machines[2], &eve = machines[3];
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  chair.disk = chair->take_unsaved(true).records;
  for (Machine* each : {&chair, &other, &laptop}) crash(*each);
  now += 24h;
  start(chair);
  run_for(240s);
  start(other);
  run_for(15s);
  EXPECT_EQ(other->standing(eve.id()), Standing::locked_out);
  EXPECT_EQ(other->standing(laptop.id()), Standing::admitted);
}

TEST_F(AFreshGhost, AndSoItIsIfItsOwnerIsTheFirstToComeBack) {
  Machine &chair = machines[0], &other = machines[1], &laptop = machines[2], &eve = machines[3];
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  for (Machine* each : {&chair, &other, &laptop}) crash(*each);
  for (Machine* each : {&chair, &eve, &other}) {
    start(*each);
    run_for(10s);
  }
  EXPECT_EQ(other->standing(eve.id()), Standing::locked_out);
}

TEST_F(AFreshGhost, IsStruckOffThoughTheChairStaysAway) {
  Machine &chair = machines[0], &other = machines[1], &eve = machines[3];
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  crash(chair);
  run_for(120s);
  EXPECT_EQ(other->standing(eve.id()), Standing::locked_out);
}

// It has no link to the chair, and is put on the roll before its visit has come.
TEST_F(AGhost, IsNotWhatARestartedChairTakesANewcomerForWhoHasSinceLeft) {
  gather(2);
  Machine &chair = machines[0], &other = machines[1], &newcomer = machines.emplace_back(2);
  newcomer.mute = true;
  newcomer.out_of_reach = &chair;
  start(newcomer);
  for (int step = 0; step < 100 && !chair.run->mesh.find(newcomer.id()); ++step) run_for(100ms);
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  crash(chair);
  newcomer.mute = false;
  run_for(10s);
  crash(newcomer);
  run_for(60s);
  start(chair);
  run_for(120s);
  EXPECT_EQ(other->standing(newcomer.id()), Standing::admitted);
}

TEST_F(AGhost, IsNotWhatANewcomerIsTakenForWhoRestartsAtOnce) {
  gather(2);
  Machine &chair = machines[0], &other = machines[1], &newcomer = machines.emplace_back(2);
  newcomer.mute = true;
  newcomer.out_of_reach = &chair;
  start(newcomer);
  for (int step = 0; step < 100 && !chair.run->mesh.find(newcomer.id()); ++step) run_for(100ms);
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  crash(chair);
  newcomer.mute = false;
  start(newcomer);
  run_for(60s);
  EXPECT_EQ(other->standing(newcomer.id()), Standing::admitted);
}

TEST_F(AFreshGhost, IsStruckOffOnceItHasGone) {
  Machine &chair = machines[0], &other = machines[1], &laptop = machines[2], &eve = machines[3];
  ASSERT_TRUE(chair->act(now, {.verb = Action::Verb::new_link, .at_once = true}));
  ASSERT_TRUE(chair->act(now, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  run_for(120s);
  EXPECT_EQ(other->standing(eve.id()), Standing::locked_out);
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::open}));
  EXPECT_EQ(other->standing(eve.id()), Standing::waiting);
  EXPECT_EQ(other->standing(laptop.id()), Standing::admitted);
}

// The newcomer has no link to the chair, and its letters are held up.
TEST_F(AGhost, IsNotWhatANewcomerIsTakenForOnceItHasToldItsStay) {
  gather(2);
  Machine &chair = machines[0], &other = machines[1], &newcomer = machines.emplace_back(2);
  newcomer.mute = true;
  newcomer.out_of_reach = &chair;
  start(newcomer);
  run_for(15s);
  ASSERT_TRUE(chair.run->mesh.find(newcomer.id()));
  ASSERT_TRUE(act(chair, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  ASSERT_EQ(standing_of(other->log(), newcomer.id(), today()), Standing::locked_out);
  newcomer.mute = false;
  run_for(5s);
  EXPECT_EQ(other->standing(newcomer.id()), Standing::admitted);
}

TEST_F(Attendance, ALockJustAsACutHealsPutsOutNobodyWhoCameBeyondIt) {
  gather(3);
  Machine &chair = machines[0], &deputy = machines[2], &newcomer = machines.emplace_back(3);
  ASSERT_TRUE(act(chair, {Action::Verb::appoint, deputy.id().to_string()}));
  run_for(40s);
  deputy.side = newcomer.side = 1;
  run_for(3s);
  start(newcomer);
  run_for(15s);
  newcomer.asleep = true;
  run_for(60s);
  deputy.side = 0;
  while (chair.run->mesh.linked().size() < 2) run_for(5ms);
  ASSERT_TRUE(chair->act(now, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  run_for(20s);
  EXPECT_EQ(chair->standing(newcomer.id()), Standing::admitted);
}

TEST_F(AGhost, WhomNobodySawGoIsNotGivenTheTimeOfItsHaunting) {
  Machine& gone = haunt(false);
  EXPECT_LE(left(gone, *by_key()[1]), crashed + 30'000);
}

}  // namespace
}  // namespace tidemesh::meeting
