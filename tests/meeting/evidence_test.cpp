#include "meeting/room.h"

// A node waits for as long as a chair's signature shows that it lacks orders, and no longer for a bare claim.
namespace tidemesh::meeting {
namespace {

class LostOrders : public Room {
 protected:
  // It shuts Mal out. Its roll makes it a long order.
  Entry lock() const {
    RollPage roll;
    for (const Laptop* each : {&ada, &bo, &cy, &di}) roll.listed.push_back(fingerprint_of(each->id));
    while (roll.listed.size() < RollPage::kMostListed)
      roll.listed.push_back(fingerprint_of(stranger(roll.listed.size())));
    return signed_by(ada, today(), Door{DoorMode::locked, roll});
  }
  Tally with_barriers() const {
    Tally tally = huge;
    tally.parts.fill({UINT64_MAX, UINT64_MAX});
    return tally;
  }
  void lock_without_di() {
    push(bo, lock());
    pass(5s);
    ASSERT_EQ(standing(mal, bo), Standing::locked_out);
    loses_long_letters = true;
  }
  void meet_and_lock_while_di_is_off() {
    gather(ada, bo, cy, di, mal);
    stop(di);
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
  }
  // It says again and again that it has more, and shows that tally if one is given.
  void claim(Laptop& liar, Duration time, const std::optional<Entry>& tally = std::nullopt) {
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
        mesh.post(peer, tally ? encode(BackedSummary{summary, *tally}) : encode(summary));
      for (Datagram out; mesh.poll_transmit(now, out);) {
        if (out.to == ada.address) deliver(liar, ada, now, out);
      }
    }
  }
  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    if (!loses_long_letters || &to != &di || datagram.size < 900) Room::deliver(from, to, arrived, datagram);
  }

  bool loses_long_letters = false;
  const Tally huge{.authority = UINT64_MAX};
};

TEST_F(LostOrders, AreWaitedForThoughOnlyOnePlainMemberHasThem) {
  meet_and_lock_while_di_is_off();
  gather(bo, di);
  expect_di_to_wait(120s);
  expect_di_to_catch_up();
}

TEST_F(LostOrders, AreWaitedForThoughThatMemberHasGoneAndWhoeverTheyShutOutAgrees) {
  meet_and_lock_while_di_is_off();
  gather(bo, di);
  stop(bo);
  mal.disk = di.disk;
  start(mal);
  expect_di_to_wait(120s);
  start(cy);
  expect_di_to_catch_up();
}

TEST_F(LostOrders, StopANodeFromServingOnceAPartitionHasHealed) {
  gather(ada, bo, di, mal);
  di.side = mal.side = 1;
  pass(5s);
  lock_without_di();
  ASSERT_TRUE(di.run->mesh.is_serving());
  di.side = 0;
  mal.side = 0;
  pass(10s);
  expect_di_to_wait(40s);
  expect_di_to_catch_up();
}

TEST_F(LostOrders, AreNotProvedByABareClaimNorByATallyThatNoChairSigned) {
  Entry forged = signed_by(mal, today(), huge);
  forged.author = ada.id;
  gather(ada, mal);
  for (const auto& tally : {std::optional<Entry>{}, {signed_by(mal, today(), huge)}, {forged}}) {
    stop(ada);
    start(ada);
    claim(mal, 20s, tally);
    EXPECT_EQ(ada.run->meeting.standing(now), Standing::catching_up);
    claim(mal, 20s, tally);
    EXPECT_TRUE(ada.run->mesh.is_serving());
  }
}

TEST_F(LostOrders, ThatAChairMakesUpDoNotKeepTheOrganiserFromDismissingIt) {
  gather(ada, mal);
  order(ada, Verb::appoint, mal);
  stop(ada);
  start(ada);
  claim(mal, 40s, signed_by(mal, today(), huge));
  ASSERT_EQ(ada.run->meeting.standing(now), Standing::catching_up);
  EXPECT_FALSE(act(ada, {Verb::dismiss, mal.id.to_string()}));
  ASSERT_TRUE(act(ada, {.verb = Verb::dismiss, .who = mal.id.to_string(), .at_once = true}));
  claim(mal, 5s, signed_by(mal, today(), huge));
  EXPECT_TRUE(ada.run->mesh.is_serving());
}

TEST_F(LostOrders, NorIfThatChairLetsATrickleOfRealOnesThrough) {
  gather(ada, mal);
  order(ada, Verb::appoint, mal);
  for (int round = 0; round < 4; ++round) {
    claim(mal, 10s, signed_by(mal, today(), with_barriers()));
    mal.run->mesh.post(*mal.run->mesh.find(ada.id), encode(Fetched{signed_by(mal, today(), Title{"Mal's"})}));
  }
  ASSERT_EQ(ada.run->meeting.standing(now), Standing::catching_up);
  ASSERT_TRUE(act(ada, {.verb = Verb::dismiss, .who = mal.id.to_string(), .at_once = true}));
  // Its claim is now anybody's.
  claim(mal, 31s, signed_by(mal, today(), with_barriers()));
  EXPECT_TRUE(ada.run->mesh.is_serving());
}

// The chair's disk has lost an order that it had signed for. Nothing else tells it whom to remove.
TEST_F(LostOrders, ThatNobodyHasAnyMoreHoldAChairUpOnlyUntilItRemovesWhomItIsTold) {
  gather(ada, mal);
  claim(mal, 5s, signed_by(ada, today(), with_barriers()));
  stop(mal);
  pass(60s);
  const Result<EntryId> refusal = act(ada, {.verb = Verb::title, .text = "Ours"});
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr(mal.id.to_string()));
  order(ada, Verb::remove, mal);
  gather(bo);
  EXPECT_TRUE(ada.run->mesh.is_serving());
}

// Or whoever holds that tally would come back under a new key as fast as it could be removed.
TEST_F(LostOrders, DoNotKeepAChairFromClosingTheDoor) {
  gather(ada, mal);
  claim(mal, 40s, signed_by(ada, today(), with_barriers()));
  ASSERT_EQ(ada.run->meeting.standing(now), Standing::catching_up);
  EXPECT_FALSE(act(ada, {.verb = Verb::door, .door = DoorMode::open, .at_once = true}));
  EXPECT_FALSE(act(ada, {.verb = Verb::door, .door = DoorMode::locked}));
  EXPECT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::locked, .at_once = true}));
}

// Its chair was gone before it had signed for it. So Bo sends the same bytes as a liar would.
TEST_F(LostOrders, DISABLED_AreWaitedForThoughNoTallyCountsThem) {
  gather(ada, bo, cy, di, mal);
  stop(di);
  stop(ada);
  push(cy, lock());
  pass(5s);
  ASSERT_EQ(standing(mal, bo), Standing::locked_out);
  loses_long_letters = true;
  stop_all();
  gather(bo, di);
  expect_di_to_wait(60s);
}

TEST_F(LostOrders, ThatAMemberKeepsBackDoNotKeepAChairFromRemovingIt) {
  gather(ada, mal);
  stop(ada);
  start(ada);
  claim(mal, 40s, signed_by(ada, today(), huge));
  ASSERT_EQ(ada.run->meeting.standing(now), Standing::catching_up);
  ASSERT_TRUE(act(ada, {Verb::remove, mal.id.to_string()}));
  claim(mal, 5s, signed_by(ada, today(), huge));
  EXPECT_EQ(ada.run->meeting.standing(now), Standing::admitted);
}

}  // namespace
}  // namespace tidemesh::meeting
