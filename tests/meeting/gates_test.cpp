#include "meeting/admission.h"
#include "meeting/gathering.h"

namespace tidemesh::meeting {
namespace {

using Verb = Action::Verb;

class Gates : public Gathering {
 protected:
  Machine& add_relay() {
    Machine& relay = machines.emplace_back(static_cast<uint8_t>(machines.size()));
    relay.joined = false;
    relay.is_relay = true;
    start(relay);
    run_for(3s);
    return relay;
  }

  Machine& ada = add();
};

TEST_F(Gates, ARelayIsRemovedByTheStartOfItsId) {
  const Machine& relay = add_relay();
  EXPECT_TRUE(act(ada, {Verb::remove, relay.id().to_string().substr(0, 8)}));
  EXPECT_EQ(ada->standing(relay.id()), Standing::removed);
}

TEST_F(Gates, ANodeAtWhichNobodyHasJoinedIsNeitherHeardNorSeen) {
  Machine& relay = add_relay();
  for (const bool joined : {false, true, false}) {
    relay->set_joined(now, joined);
    run_for(3s);
    for (const Track track : {Track::speech, Track::video}) {
      EXPECT_EQ(relay->may_send(relay->self(), track), joined);
      EXPECT_EQ(ada->may_send(*ada.run->mesh.participant(relay.id()), track), joined);
    }
  }
}

TEST_F(Gates, ANodeKnocksOnlyOnceItsPersonHasJoined) {
  ASSERT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::waiting_room}));
  Machine& bo = machines.emplace_back(uint8_t{1});
  bo.joined = false;
  start(bo);
  for (const Instant end = now + 5s; now < end; run_for(5ms)) ASSERT_TRUE(ada->roster().outside().empty());
  bo->set_joined(now, true);
  run_for(1s);
  EXPECT_EQ(ada->roster().outside().size(), 1U);
}

TEST_F(Gates, AGuestWhoComesBackByAnOlderLinkKeepsTheTicketThatWorks) {
  std::vector<Seed> tickets;
  for (int link = 0; link < 2; ++link) {
    ASSERT_TRUE(act(ada, {.verb = Verb::new_link, .at_once = true}));
    tickets.push_back(*ada->ticket());
  }
  const Identity guest{Seed{77}};
  for (const auto& [link, standing] :
       {std::pair{0, Standing::waiting}, {1, Standing::admitted}, {0, Standing::admitted}}) {
    const Ticket ticket = make_ticket(tickets[link], guest.id());
    EXPECT_TRUE(ada->submit(now, Entry::sign(guest, ada->log().key(), today(), ticket)));
    run_for(1s);
    EXPECT_EQ(ada->standing(guest.id()), standing);
  }
}

// A relay and Bo were admitted a day ago, but for a minute. Cy was in before the door closed.
class RunningOut : public Gates {
 protected:
  void SetUp() override {
    ASSERT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::waiting_room}));
    relay = &add_relay();
    bo = &add();
    ASSERT_TRUE(act(ada, {.verb = Verb::admit, .all = true, .days = 1}));
    run_for(5s);
    for (Machine& each : machines) each.run.reset();
    now += 24h - 1min;
  }

  Machine& cy = add();
  Machine* relay = nullptr;
  Machine* bo = nullptr;
};

TEST_F(RunningOut, PutsNobodyOutOfTheCallButEndsWithTheirStay) {
  for (Machine* each : {relay, bo}) start(*each);
  run_for(3min);
  for (Machine* at : {relay, bo}) {
    EXPECT_EQ((*at)->standing(now), Standing::admitted);
    EXPECT_EQ(at->run->mesh.linked().size(), 1u);
  }
  (*bo)->leave(now);
  run_for(1s);
  start(*bo);
  run_for(15s);
  EXPECT_EQ((*relay)->standing(bo->id()), Standing::waiting);
  EXPECT_EQ(standing_of((*relay)->log(), relay->id(), today() + kLongestMeeting), Standing::waiting);
}

TEST_F(RunningOut, NorARelayThatHasOnlyGuestsAndIsALatecomersDoor) {
  start(*relay);
  run_for(5s);
  (*relay)->host(now, {{ada.id(), RunTag{1}, (*relay)->self().run, today()}});
  run_for(2min);
  EXPECT_EQ((*relay)->standing(now), Standing::admitted);
  start(cy);
  run_for(15s);
  EXPECT_EQ(cy.run->mesh.linked().size(), 1u);
}

TEST_F(RunningOut, LetsNobodyInWhoComesAfterwards) {
  start(cy);
  run_for(2min);
  start(*bo);
  run_for(15s);
  EXPECT_EQ(cy->standing(bo->id()), Standing::waiting);
  EXPECT_EQ((*bo)->standing(now), Standing::waiting);
}

}  // namespace
}  // namespace tidemesh::meeting
