// See journal/bug-full-source-taken-for-a-cut.md.

#include "route/crossings.h"

#include "mesh/parts.h"
#include "route/rig.h"
#include "route/subscriptions.h"

namespace tidemesh::test {
namespace {

// It watches host 1 through host 2.
struct AViewerAtAGateway : Rig {
  AViewerAtAGateway() {
    stream.watched = true;
    stream.rate = Rate::from_kbps(100'000);  // too much for the source to serve everybody itself
    stream.upstream = Upstream{.peer = peer(2), .since = now()};
  }

  void hear_for(Duration time, const Feed& feed) {
    for (const Instant end = now() + time; now() < end; network.run_for(100ms)) {
      subscriptions.handle_feed(now(), peer(2), feed);
      crossings.review(now());
      subscriptions.reconsider(now(), stream);
      was_cut_off |= stream.cut_off;
    }
  }

  bool was_cut_off = false;
  StreamRoute& stream = route(1, Track::video);
  Watchdog watchdog{*context};
  RelayPool pool{*context};
  Gateways gateways{*context, watchdog, pool};
  Crossings crossings{*context, watchdog, gateways};
  Subscriptions subscriptions{*context, watchdog, gateways};
};

TEST_F(AViewerAtAGateway, NeitherDialsAFullSourceNorTakesItForCutOff) {
  network[0].wants.erase(1);
  Links& links = network[0].mesh->parts_->links;
  network[1].mesh->parts_->links.shun(network.clock(1), network.peer(1, 0).value());
  links.handle_close(now(), peer(1));
  ASSERT_TRUE(links.is_full(now(), peer(1)));

  hear_for(2s, {.stream = stream.id, .live = true, .crossed = true, .bridge = true});
  EXPECT_FALSE(was_cut_off);
  EXPECT_FALSE(stream.on_trunk());
  EXPECT_LT(stream.seeking_until, now());
}

TEST_F(AViewerAtAGateway, GivesUpItsTrunkThereOnceItReachesTheSource) {
  stream.upstream->trunk = true;
  hear_for(300ms, {.stream = stream.id, .live = true});
  EXPECT_EQ(stream.upstream->peer, peer(2));
  EXPECT_FALSE(stream.on_trunk());
}

TEST_F(AViewerAtAGateway, StaysThereWhenAnotherAsksItTheWayToALostSource) {
  network.crash(1);
  network.run_for(2s);
  Subscriber& asker = stream.subscribers.emplace_back();
  asker.peer = peer(3);
  asker.terms = {.stream = stream.id, .trunk = true, .cut_off = true, .dependents = 50};
  hear_for(1500ms, {.stream = stream.id});
  EXPECT_EQ(stream.upstream->peer, peer(2));
  EXPECT_EQ(context->counters.route_changes, 0U);
}

}  // namespace
}  // namespace tidemesh::test
