#include "route/subscriptions.h"

#include "../governor/strained.h"
#include "receive/loss_weight.h"
#include "route/rig.h"

namespace tidemesh::test {
namespace {

// The stream is moving to a newcomer, whose link opened behind a queue and so knows little of its clock.
struct ANewUpstreamBehindAQueue : Rig {
  explicit ANewUpstreamBehindAQueue(bool is_on_way_in = false) {
    (is_on_way_in ? network[0].down_queue : network[0].up_queue) = 300ms;
    network.run_for(3s);
    network[0].wants.insert(newcomer = network.add({.clock_offset = 5s}));
    network.run_for(4s);
    stream.age = 60ms;
    stream.upstream = Upstream{.peer = peer(newcomer), .since = now()};
  }

  void feed_from(size_t host) {
    const ClockInterval clock{.offset = network.clock(host) - network.clock(1)};
    subscriptions.handle_feed(now(), peer(host), {.stream = stream.id, .live = true, .clock = clock});
  }

  size_t newcomer = 0;
  StreamRoute& stream = route(1, Track::video);
  Watchdog watchdog{*context};
  RelayPool pool{*context};
  Gateways gateways{*context, watchdog, pool};
  Subscriptions subscriptions{*context, watchdog, gateways};
};

// Hosts 2 and 3 are both gateways for host 1's video, and each asks its viewers to go to the other.
struct TwoGatewaysThatHandOverToEachOther : Rig {
  void feed_from(size_t host) {
    const Feed feed{
        .stream = stream.id, .live = true, .handover = Handover::suggested, .standby = run(5 - host)};
    subscriptions.handle_feed(now(), peer(host), feed);
    subscriptions.reconsider(now(), stream);
  }

  StreamRoute& stream = route(1, Track::video);
  Watchdog watchdog{*context};
  RelayPool pool{*context};
  Gateways gateways{*context, watchdog, pool};
  Subscriptions subscriptions{*context, watchdog, gateways};
};

TEST_F(TwoGatewaysThatHandOverToEachOther, MoveAViewerOnlyOnce) {
  stream.watched = true;
  stream.rate = Rate::from_kbps(100'000);  // too much for the source to serve everybody itself
  stream.upstream = Upstream{.peer = peer(2), .since = now()};
  for (int round = 0; round < 5; ++round) {
    feed_from(2);
    feed_from(3);
  }
  EXPECT_EQ(stream.upstream->peer, peer(3));
  EXPECT_EQ(context->counters.route_changes, 1u);
}

TEST_F(ANewUpstreamBehindAQueue, TakesOverOnlyOnceItsClockWouldLetAFrameBePlayed) {
  stream.previous = Upstream{.peer = peer(2), .since = now()};
  feed_from(2);
  feed_from(newcomer);
  EXPECT_EQ(stream.feeding()->peer, peer(2));
  EXPECT_TRUE(stream.clock.is_sure(now()));

  network[0].up_queue = 0ms;
  network.run_for(5s);
  feed_from(newcomer);
  EXPECT_EQ(stream.feeding()->peer, peer(newcomer));
  EXPECT_TRUE(stream.clock.is_sure(now()));
}

struct ANewUpstreamBehindAQueueOnTheWayIn : ANewUpstreamBehindAQueue {
  ANewUpstreamBehindAQueueOnTheWayIn() : ANewUpstreamBehindAQueue(true) {}
};

TEST_F(ANewUpstreamBehindAQueueOnTheWayIn, IsTakenWithAllItsDoubtIfThereIsNoOther) {
  feed_from(newcomer);
  ASSERT_TRUE(stream.feeding());
  const ClockInterval clock = stream.clock.at(now()).value();
  EXPECT_GE(clock.uncertainty, std::chrono::abs(network.clock(0) - network.clock(1) - clock.offset));
  EXPECT_GT(clock.uncertainty, 100ms);
}

TEST_F(ANewUpstreamBehindAQueue, IsTakenWithHalfOfThatIfOnlyTheWayBackHasIt) {
  network.run_for(2s);  // for the newcomer's probes: see ALinkBehindAnUpload in tests/mesh
  feed_from(newcomer);
  ASSERT_TRUE(stream.feeding());
  const ClockInterval clock = stream.clock.at(now()).value();
  EXPECT_GE(clock.uncertainty, std::chrono::abs(network.clock(0) - network.clock(1) - clock.offset));
  EXPECT_GT(clock.uncertainty, 75ms);
  EXPECT_LT(clock.uncertainty, 100ms);
}

using ANewUpstreamThatIsTooLate = ANewUpstreamBehindAQueue;

TEST_F(ANewUpstreamThatIsTooLate, TakesOverOnlyIfTheOldOneIsNoBetter) {
  network[0].up_queue = 0ms;
  network.run_for(5s);
  stream.previous = Upstream{.peer = peer(2), .since = now()};
  feed_from(2);
  const Feed late{.stream = stream.id, .live = true, .age = 200ms};
  subscriptions.handle_feed(now(), peer(newcomer), late);
  EXPECT_EQ(stream.feeding()->peer, peer(2));

  stream.previous->live_since = kNever;
  subscriptions.handle_feed(now(), peer(newcomer), late);
  EXPECT_EQ(stream.feeding()->peer, peer(newcomer));
}

// A late processor misses frames that no parity could save, and parity makes it later.
using AViewerThatMissesFrames = ANewUpstreamBehindAQueue;

TEST_F(AViewerThatMissesFrames, DoesNotAskALateProcessorForMoreParity) {
  network[0].up_queue = 0ms;
  network.run_for(5s);
  stream.watched = true;
  stream.loss_weight = LossWeight::kMost;
  const auto weight_asked = [&] {
    subscriptions.renew(now(), stream);
    return std::get<Subscribe>(context->outbox.back().message).loss_weight;
  };
  EXPECT_GT(weight_asked(), 10);
  strain(context->governor().health(), now());
  EXPECT_LT(weight_asked(), 2);
}

}  // namespace
}  // namespace tidemesh::test
