#include "route/path_choice.h"
#include "route/rig.h"

namespace tidemesh::test {
namespace {

// Its frames come at 90 ms by a cheap gateway, and would come at 50 by a dear one.
struct AViewerOnASlowCheapPath : Rig {
  explicit AViewerOnASlowCheapPath(const HostSpec& gateway = {}) : Rig{gateway} {
    stream.rate = Rate::from_kbps(450);
    stream.age = stream.overdue = 90ms;
    stream.upstream = Upstream{.peer = peer(2), .since = now()};
    stream.upstream->feed.quote = {.age = 90ms - context->mesh.link(peer(2)).way_out()};
    stream.heard_quotes.push_back(
        {peer(3),
         {.age = 50ms - context->mesh.link(peer(3)).way_out(), .load = 0.9f, .relays_load = 0.9f},
         now()});
  }

  bool moves() {
    for (int look = 0; look < 19 && !stream.planned; ++look) paths.plan(now() + look * 500ms, stream);
    return stream.planned.has_value();
  }

  StreamRoute& stream = route(1, Track::video);
  Watchdog watchdog{*context};
  RelayPool pool{*context};
  Gateways gateways{*context, watchdog, pool};
  PathChoice paths{*context, gateways};
};

TEST_F(AViewerOnASlowCheapPath, StaysWhileItCanPlayThem) { EXPECT_FALSE(moves()); }

TEST_F(AViewerOnASlowCheapPath, MovesIfItsClocksDoubtLeavesNoTimeForThem) {
  stream.uncertainty = 60ms;
  EXPECT_TRUE(moves());
}

TEST_F(AViewerOnASlowCheapPath, StaysIfTheOtherWouldBeTooLateAsWell) {
  stream.uncertainty = 100ms;
  EXPECT_FALSE(moves());
}

TEST_F(AViewerOnASlowCheapPath, MovesIfTheyScatterPastTheDeadline) {
  stream.overdue = 150ms;
  EXPECT_TRUE(moves());
}

// As when its gateway's relays are slow.
struct AViewerOnAPathThatIsSlowerThanQuoted : AViewerOnASlowCheapPath {
  AViewerOnAPathThatIsSlowerThanQuoted() { stream.upstream->live_since = now() - 5s; }
};

TEST_F(AViewerOnAPathThatIsSlowerThanQuoted, StaysWhileItCanPlayItsFrames) {
  stream.age = stream.overdue = 135ms;
  EXPECT_FALSE(moves());
}

TEST_F(AViewerOnAPathThatIsSlowerThanQuoted, MovesIfItMissesThem) {
  stream.age = 143ms;
  stream.overdue = 153ms;
  EXPECT_TRUE(moves());
}

// Such frames are not timed, so nothing seems overdue.
TEST_F(AViewerOnAPathThatIsSlowerThanQuoted, EscapesIfTheyAllComeAfterTheDeadline) {
  stream.age = 170ms;
  EXPECT_TRUE(moves());
  EXPECT_EQ(network[0].counters.escapes_granted, 1u);
}

TEST_F(AViewerOnASlowCheapPath, OpensNoTrunkForADoubtThatMayPass) {
  for (size_t host = 3; host < 6; ++host) context->avoid(now(), stream, peer(host), 1h);
  stream.upstream->feed.entry = Quote{.run = run(1), .age = 50ms - context->mesh.link(peer(1)).way_out()};
  stream.uncertainty = 60ms;
  stream.first_symbol_at = now();
  EXPECT_FALSE(moves());
  stream.first_symbol_at = now() - 10s;
  stream.planned_at = kLongAgo;
  EXPECT_TRUE(moves());
}

// Its gateway is in another region, and the source has stalled, which holds lone viewers where they are.
struct AViewerOfAStallingSource : AViewerOnASlowCheapPath {
  AViewerOfAStallingSource() : AViewerOnASlowCheapPath{{.access = 15ms}} {
    stream.heard_quotes.clear();
    stream.upstream->feed.source_stalls = true;
    stream.upstream->since = now() - 20s;
  }
  void serve(uint16_t viewers) { stream.subscribers = {{.peer = peer(4), .terms = {.dependents = viewers}}}; }
};

TEST_F(AViewerOfAStallingSource, TakesNoOlderFramesToSaveALittle) {
  serve(40);
  stream.upstream->feed.quote = {.age = 60ms, .load = 0.8f, .relays_load = 0.8f, .overhead = 0.2f};
  stream.heard_quotes.push_back({peer(3), {.age = 110ms}, now()});
  EXPECT_FALSE(moves());
}

TEST_F(AViewerOfAStallingSource, GoesBackToATrunkOnlyIfManyDependOnIt) {
  stream.upstream->feed.entry = Quote{.run = run(1), .gateway = true};
  serve(2);
  EXPECT_FALSE(moves());
  serve(40);
  stream.planned_at = kLongAgo;
  EXPECT_TRUE(moves());
}

}  // namespace
}  // namespace tidemesh::test
