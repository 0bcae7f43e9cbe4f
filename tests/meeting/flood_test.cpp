#include "meeting/gathering.h"
#include "meeting/history_rig.h"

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
        if (each.run && is_history(entry.section())) give(each.run->meeting, entry);
        if (each.run && !is_history(entry.section())) offer(const_cast<Log&>(each->log()), entry);
      }
    }
    run_for(4s);
  }

  Hosting guest_of(Machine& host, const Identity& guest, uint32_t run, Hosting::Stage stage) {
    Pass pass{guest.id(), RunTag{run}, host.run->mesh.self().run, today()};
    pass.signature = guest.sign(pass.signed_part(host->log().key(), host.id()));
    return {pass, stage};
  }

  void expect_all_alike() {
    for (Machine& each : machines) EXPECT_EQ(hashes_of(each->log()), hashes_of(machines[0]->log()));
  }
};

// All who have just come through the chair's door are its gossip partners.
TEST_F(Flood, OfNewcomersKeepsNoPageOfALockAtTheChair) {
  Machine& ada = add();
  for (uint8_t number = 1; number < 20; ++number) start(machines.emplace_back(number));
  run_for(5s);
  Log& log = const_cast<Log&>(ada->log());
  for (uint64_t number = 0; number < 110; ++number)
    offer(
        log,
        entry_by(
            ada.id(), 0,
            Badges{100 + number, RunTag{1}, today(), {}, {{veil_of(log.key(), stranger(number)), today()}}}));
  ASSERT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::locked}));
  run_for(2s);  // each page takes half a second at the least pace
  const std::vector<const Entry*> pages = log.orders().pages_of(*log.find(kDoor));
  ASSERT_EQ(pages.size(), 4u);
  for (const Entry* page : pages) {
    EXPECT_TRUE(std::ranges::any_of(machines | std::views::drop(1),
                                    [&](Machine& each) { return each->log().orders().find(page->id); }));
  }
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
  flood(Attended{}, 8300);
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
