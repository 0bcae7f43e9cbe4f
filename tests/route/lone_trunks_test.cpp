#include "route/path_choice.h"
#include "route/quotes.h"
#include "route/rig.h"

namespace tidemesh::test {
namespace {

// A copy of one frame takes 1.5 ms of its uplink.
struct ASource : Rig {
  ASource() {
    context->uplink.capacity = Rate::from_kbps(10'000);
    camera.rate = Rate::from_kbps(450);
  }

  void add_trunks(size_t count, uint16_t dependents) {
    const Subscriber subscriber{.peer = peer(1), .terms = {.trunk = true, .dependents = dependents}};
    camera.subscribers.insert(camera.subscribers.end(), count, subscriber);
  }
  bool admits(uint16_t dependents) {
    return quotes.admit(camera, peer(2), {.trunk = true, .dependents = dependents, .limit = 1000});
  }

  StreamRoute camera{stream_of(run(0), Track::video), std::nullopt};
  RelayPool pool{*context};
  Quotes quotes{*context, pool};
};

TEST_F(ASource, TakesOnlyAFewLoneViewersAheadOfItsGatewaysAtAnyPrice) {
  add_trunks(4, 50);
  EXPECT_TRUE(admits(1));
  add_trunks(6, 1);
  EXPECT_FALSE(admits(1));
  EXPECT_TRUE(admits(50));
}

TEST_F(ASource, TakesAnyNumberOfLoneViewersIfFewDependOnGateways) {
  add_trunks(1, 5);
  add_trunks(12, 1);
  EXPECT_TRUE(admits(1));
}

TEST_F(Rig, AViewerThatMissesFramesDoesNotDialACrowdedSource) {
  Watchdog watchdog{*context};
  RelayPool pool{*context};
  Gateways gateways{*context, watchdog, pool};
  PathChoice paths{*context, gateways};
  StreamRoute& stream = route(1, Track::video);
  stream.rate = Rate::from_kbps(450);
  stream.age = 170ms;
  stream.subscribers = {{.peer = peer(3), .terms = {.dependents = 1}}};  // so it can open no gateway nearby
  stream.upstream = Upstream{.peer = peer(2), .since = now(), .live_since = now() - 5s};
  stream.upstream->feed.entry = Quote{.run = run(1), .gateway = true, .crowded = true};
  paths.plan(now(), stream);
  EXPECT_FALSE(stream.planned);
  stream.upstream->feed.entry->crowded = false;
  paths.plan(now() + 1s, stream);
  EXPECT_TRUE(stream.planned && stream.planned->peer == peer(1));
}

}  // namespace
}  // namespace tidemesh::test
