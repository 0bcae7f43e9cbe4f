#include "route/trust.h"

#include "route/relay_duty.h"
#include "route/rig.h"

namespace tidemesh::test {
namespace {

// Host 0 takes host 1's camera from host 2 and its speech from host 3. The others are relays, or strangers to
// both.
struct Trusting : Rig {
  Trusting() {
    route(1, Track::video).upstream = Upstream{.peer = peer(2)};
    route(1, Track::speech).upstream = Upstream{.peer = peer(3)};
  }

  bool admits(size_t from, size_t in_the_name_of) {
    const StreamRoute& stream = route(1, in_the_name_of == 3 ? Track::speech : Track::video);
    return trust.admit(now(), &stream, peer(from), run(in_the_name_of)).has_value();
  }
  void convict(size_t relay, size_t upstream) {
    trust.blame(now(), route(1, Track::video), {peer(relay), peer(upstream)});
    trust.handle_barred(peer(upstream), {run(relay)});
    trust.review(now());
  }
  void lie_for(Duration time, size_t upstream) {
    for (const Instant end = now() + time; now() < end; network.run_for(10ms)) {
      trust.blame(now(), route(1, Track::video), {peer(upstream), peer(upstream)});
    }
  }

  Trust trust{*context};
};

TEST_F(Trusting, ASymbolInAStrangersNameIsDeclined) {
  EXPECT_TRUE(admits(4, 2));
  EXPECT_TRUE(context->outbox.empty());
  EXPECT_FALSE(admits(4, 5));
  EXPECT_EQ(std::get<Decline>(context->outbox.at(0).message).distributor, run(5));
}

TEST_F(Trusting, ARelayIsBelievedUntilItsDistributorBarsItAndThenStillInOtherNames) {
  trust.blame(now(), route(1, Track::video), {peer(4), peer(2)});
  trust.handle_barred(peer(5), {run(4)});
  EXPECT_TRUE(admits(4, 2));
  convict(4, 2);
  EXPECT_FALSE(admits(4, 2));
  EXPECT_TRUE(admits(4, 3));
}

TEST_F(Trusting, ARelayThatTwoUpstreamsHaveBarredIsNotBelievedInAThirdsName) {
  convict(4, 2);
  convict(4, 3);
  route(1, Track::video).upstream = Upstream{.peer = peer(5)};
  EXPECT_FALSE(admits(4, 5));
}

TEST_F(Trusting, AnUpstreamIsShunnedOnlyIfItLiesForLongerThanOneThatWasFooled) {
  lie_for(3 * context->deadline, 2);
  EXPECT_EQ(context->counters.members_shunned, 0u);
  lie_for(context->deadline, 2);
  EXPECT_EQ(context->counters.members_shunned, 1u);
}

TEST_F(Trusting, AGatewayThatWasFooledBlamesNoRelayAndTurnsWary) {
  route(1, Track::video).subscribers = {{.peer = peer(5)}};
  EXPECT_FALSE(trust.wary(now()));
  trust.blame(now(), route(1, Track::video), {peer(4), peer(2)});
  EXPECT_FALSE(trust.may_uphold(now()));
  network.run_for(1s);
  EXPECT_TRUE(trust.wary(now()) && trust.may_uphold(now()));
}

// Host 0 relays for hosts 1 and 2, to hosts 3 and 4.
struct Relaying : Rig {
  Relaying() {
    context->uplink.capacity = Rate::from_kbps(8000);
    for (const size_t host : {1, 2}) duty.handle_roster(now(), peer(host), roster);
  }
  RelayDuty::Work order(size_t from) { return duty.take_work(now(), peer(from), Bytes{0, 1, 2, 0, 9}, 1000); }

  const Roster roster{.seats = {run(3), run(4), run(3)}};
  RelayDuty duty{*context};
};

TEST_F(Relaying, ASymbolGoesOnceToEachSeatThatHasNotDeclinedItsDistributor) {
  EXPECT_EQ(order(1).to.size(), 2u);
  duty.handle_decline(now(), peer(3), {run(1)});
  duty.handle_roster(now(), peer(1), {});
  duty.handle_roster(now(), peer(1), roster);
  EXPECT_EQ(order(1).to.size(), 1u);
  EXPECT_EQ(order(2).to.size(), 2u);
}

TEST_F(Relaying, OneDistributorsFloodIsBeyondItsShareAndLeavesTheOthersTheirs) {
  for (int orders = 0; orders < 100; ++orders) order(1);
  EXPECT_TRUE(order(1).beyond_share);
  EXPECT_FALSE(order(2).beyond_share);
  network.run_for(context->deadline);
  EXPECT_FALSE(order(1).beyond_share);
}

}  // namespace
}  // namespace tidemesh::test
