#include "meeting/room.h"

// A node that has been told of orders which it lacks waits for them, for witnesses or for its own chair.
namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;

class LostOrders : public Room {
 protected:
  // Mal has left, and so is shut out. The roll is long.
  void lock_without_di() {
    for (uint64_t number = 0; number < 40; ++number)
      push(bo, badge_by(ada, stranger(number), today(), 100 + number));
    mal.run->meeting.leave(now);
    pass(2s);
    stop(mal);
    order(ada, {.verb = Verb::door, .door = DoorMode::locked});
    pass(5s);
    ASSERT_EQ(standing(mal, bo), Standing::locked_out);
    loses_long_letters = true;
  }
  void meet_and_lock_while_di_is_off() {
    gather(ada, bo, cy, di, mal);
    stop(di);
    mal_as_it_was = mal.run->meeting.take_unsaved(true).records;
    lock_without_di();
    stop_all();
  }
  void expect_di_to_wait(Duration time) {
    for (const Instant end = now + time; now < end; pass(100ms)) {
      ASSERT_EQ(di.run->meeting.standing(now), Standing::catching_up);
      ASSERT_FALSE(di.run->mesh.is_serving());
    }
  }
  void expect_di_to_catch_up() {
    loses_long_letters = false;
    pass(10s);
    EXPECT_TRUE(di.run->mesh.is_serving());
    EXPECT_EQ(standing(mal, di), Standing::locked_out);
    EXPECT_THAT(di.run->meeting.view(now).may_lack_orders_of, ElementsAre());
  }
  // It says again and again that it has more.
  void claim(Laptop& liar, Duration time) {
    Summary summary{.hashes = {1}, .caught_up = true};
    summary.holdings.fill({1'000'000, true});
    liar.asleep = true;
    for (const Instant end = now + time; now < end; pass(20ms)) {
      Mesh& mesh = liar.run->mesh;
      for (Waiting& each : std::exchange(liar.socket, {}))
        mesh.handle_datagram(now, now, each.from->address,
                             MutableBytes{each.datagram.bytes}.first(each.datagram.size));
      while (mesh.poll_letter() || mesh.poll_event()) {
      }
      mesh.handle_timeout(now);
      for (const Peer peer : (now - Instant{}) % 200ms == 0ms ? mesh.linked() : std::span<const Peer>{})
        mesh.post(peer, encode(summary));
      for (Datagram out; mesh.poll_transmit(now, out);) {
        if (out.to == ada.address) deliver(liar, ada, now, out);
      }
    }
  }
  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    if (!loses_long_letters || &to != &di || datagram.size < 900) Room::deliver(from, to, arrived, datagram);
  }

  bool loses_long_letters = false;
  Bytes mal_as_it_was;
};

TEST_F(LostOrders, AreWaitedForThoughOnlyOnePlainMemberHasThem) {
  meet_and_lock_while_di_is_off();
  gather(bo, di);
  EXPECT_EQ(door_mode(di.log()), DoorMode::locked);
  expect_di_to_wait(120s);
  expect_di_to_catch_up();
}

TEST_F(LostOrders, AreWaitedForThoughThatMemberHasGoneAndWhoeverTheyShutOutAgrees) {
  meet_and_lock_while_di_is_off();
  gather(bo, di);
  stop(bo);
  mal.disk = mal_as_it_was;
  start(mal);
  expect_di_to_wait(120s);
  start(cy);
  expect_di_to_catch_up();
}

TEST_F(LostOrders, StopANodeFromServingOnceAPartitionHasHealed) {
  gather(ada, bo, di, mal);
  di.side = 1;
  pass(5s);
  lock_without_di();
  di.side = 0;
  pass(10s);
  EXPECT_EQ(door_mode(di.log()), DoorMode::locked);
  expect_di_to_wait(40s);
  expect_di_to_catch_up();
}

TEST_F(LostOrders, AreWaitedForThoughNobodyElseIsLeft) {
  meet_and_lock_while_di_is_off();
  gather(bo, di);
  stop(bo);
  expect_di_to_wait(120s);
  start(bo);
  expect_di_to_catch_up();
}

TEST_F(LostOrders, OfOneMemberHoldUpNobodyWhoHasThem) {
  meet_and_lock_while_di_is_off();
  gather(bo, cy, di);
  expect_di_to_wait(40s);
  EXPECT_TRUE(bo.run->mesh.is_serving());
  EXPECT_TRUE(cy.run->mesh.is_serving());
}

class AnEmptyClaim : public LostOrders {
 protected:
  void SetUp() override {
    gather(ada, mal);
    stop(ada);
    start(ada);
    claim(mal, 120s);
    ASSERT_EQ(ada.run->meeting.standing(now), Standing::catching_up);
    ASSERT_FALSE(ada.run->mesh.is_serving());
    ASSERT_THAT(ada.run->meeting.view(now).may_lack_orders_of, ElementsAre(mal.id));
  }
};

TEST_F(AnEmptyClaim, HoldsAChairUpOnlyUntilItRemovesWhomItIsTold) {
  stop(mal);
  pass(60s);
  const Result<EntryId> refusal = act(ada, {.verb = Verb::title, .text = "Ours"});
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr(mal.id.to_string()));
  order(ada, Verb::remove, mal);
  gather(bo);
  EXPECT_TRUE(ada.run->mesh.is_serving());
  EXPECT_THAT(ada.run->meeting.view(now).may_lack_orders_of, ElementsAre());
}

TEST_F(AnEmptyClaim, OrInsistsOnClosingTheDoor) {
  ASSERT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::waiting_room, .at_once = true}));
  claim(mal, 5s);
  EXPECT_TRUE(ada.run->mesh.is_serving());
}

TEST_F(AnEmptyClaim, MakesNoWitnessOfTheNodeThatItHoldsUp) {
  start(bo);
  claim(mal, 60s);
  EXPECT_EQ(bo.run->meeting.standing(now), Standing::catching_up);
}

class ATrickleOfOrders : public LostOrders {
 protected:
  void SetUp() override {
    gather(ada, mal);
    order(ada, Verb::appoint, mal);
    stop(ada);
    start(ada);
    for (int round = 0; round < 4; ++round) {
      claim(mal, 10s);
      mal.run->mesh.post(*mal.run->mesh.find(ada.id), encode(Fetched{ordered_by(mal, Title{"Mal's"})}));
    }
    ASSERT_EQ(ada.run->meeting.standing(now), Standing::catching_up);
  }
};

TEST_F(ATrickleOfOrders, DoesNotKeepTheOrganiserFromDismissingTheChairWhoLetsItThrough) {
  const Result<EntryId> refusal = act(ada, {.verb = Verb::title, .text = "Ours"});
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr(mal.id.to_string()));
  EXPECT_FALSE(act(ada, {Verb::dismiss, mal.id.to_string()}));
  ASSERT_TRUE(act(ada, {.verb = Verb::dismiss, .who = mal.id.to_string(), .at_once = true}));
  claim(mal, 31s);
  EXPECT_TRUE(ada.run->mesh.is_serving());
}

// No timer ends the wait for two who are vouched for.
TEST_F(LostOrders, DoNotKeepAChairFromClosingTheDoor) {
  gather(ada, bo, mal);
  for (Laptop* liar : {&bo, &mal}) order(ada, Verb::admit, *liar);
  stop(ada);
  start(ada);
  bo.asleep = mal.asleep = true;
  for (int turn = 0; turn < 200; ++turn) claim(turn % 2 == 0 ? bo : mal, 200ms);
  ASSERT_EQ(ada.run->meeting.standing(now), Standing::catching_up);
  EXPECT_FALSE(act(ada, {.verb = Verb::door, .door = DoorMode::open, .at_once = true}));
  EXPECT_FALSE(act(ada, {.verb = Verb::door, .door = DoorMode::locked}));
  EXPECT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::locked, .at_once = true}));
}

TEST_F(ATrickleOfOrders, DoesNotKeepAChairFromRemovingSomebody) {
  EXPECT_TRUE(act(ada, {Verb::remove, cy.id.to_string()}));
  EXPECT_EQ(standing(cy, ada), Standing::removed);
}

}  // namespace
}  // namespace tidemesh::meeting
