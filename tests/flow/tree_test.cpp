#include "flow/tree.h"

#include <gtest/gtest.h>

namespace tidemesh::flow {
namespace {

constexpr Rate kFlow = Rate::from_kbps(1400);
constexpr uint16_t kViewers = 40;

// A gateway whose viewers are all on cable, and whose reports of load follow the tree as real ones do.
struct Region : testing::Test {
  Region() {
    std::vector<Peer> all;
    for (uint16_t each = 0; each < kViewers; ++each) {
      all.push_back(Peer{each});
      lineup.viewers.push_back({Peer{each}, 60ms});
    }
    for (const Peer peer : all) {
      Relay& relay = relays.obtain(peer, peer);
      relay.seat(all);
      relay.learn({.version = kViewers - 1, .delays_ms = std::vector<uint8_t>(kViewers - 1, 15)});
      relay.offer = {.capacity = Rate::from_kbps(20'000), .load = kIdleLoad};
      relay.hop_ms = 11;
      relay.weight = 1;
    }
  }

  // Returns in how many reviews something changed.
  int run_for(Duration time) {
    const auto follow = [](Offer& offer, size_t copies) {
      const double load = kIdleLoad + kFlow * static_cast<double>(copies) / offer.capacity;
      offer.load += static_cast<float>((load - offer.load) * 0.11);
    };
    int changes = 0;
    for (const Instant end = now + time; now < end; now += 100ms) {
      changes += tree.drop_failed();
      changes += tree.review(now, lineup, own);
      follow(own, count([](const Tree::Place& place) { return place.placed && !place.relay; }));
      for (const Tree::Place& place : tree.places()) follow(relays.find(place.peer)->offer, place.seats);
    }
    return changes;
  }
  size_t count(const auto& counts) const {
    size_t total = 0;
    for (const Tree::Place& place : tree.places()) total += counts(place);
    return total;
  }
  size_t placed() const {
    return count([](const Tree::Place& place) { return place.placed; });
  }
  size_t children_of(Peer relay) const {
    return count([&](const Tree::Place& place) { return place.relay == relay; });
  }
  const Tree::Place& some_relayed() const {
    for (const Tree::Place& place : tree.places()) {
      if (place.relay) return place;
    }
    throw std::logic_error{"nobody is relayed"};
  }

  static constexpr float kIdleLoad = 0.2f;
  Instant now{1s};
  FlatMap<Peer, Relay> relays;
  Lineup lineup{.rate = kFlow};
  Offer own{.capacity = Rate::from_kbps(50'000), .load = kIdleLoad};
  Tree tree{relays, 1};
};

TEST_F(Region, IsServedDirectlyByAGatewayThatHasTheUpload) {
  own.capacity = Rate::from_kbps(200'000);
  run_for(2s);
  EXPECT_EQ(count([](const Tree::Place& place) { return place.placed && !place.relay; }), kViewers);
}

TEST_F(Region, SettlesOnATreeThatOverloadsNobody) {
  run_for(8s);
  EXPECT_EQ(placed(), kViewers);
  EXPECT_LT(own.load, 0.88);
  for (const Relay& relay : relays) EXPECT_LT(relay.offer.load, 0.88);
  EXPECT_EQ(run_for(10s), 0);
}

TEST_F(Region, LeavesOutThoseForWhomThereIsNoUpload) {
  for (Relay& relay : relays) relay.offer.capacity = Rate::from_kbps(1500);
  run_for(8s);
  EXPECT_GT(placed(), 15);
  EXPECT_LT(placed(), 30);
}

TEST_F(Region, TakesItsChildrenFromAFailedRelayAtOnceAndFindsThemOthers) {
  run_for(8s);
  const Peer failed = *some_relayed().relay;
  relays.find(failed)->weight = 0;
  EXPECT_TRUE(tree.drop_failed());
  EXPECT_EQ(children_of(failed), 0);
  run_for(2s);
  EXPECT_EQ(placed(), kViewers);
}

TEST_F(Region, TakesOneViewersWordAgainstARelayOnlyForThatViewer) {
  run_for(8s);
  const Tree::Place& viewer = some_relayed();
  const Peer relay = *viewer.relay;
  const size_t children = children_of(relay);
  EXPECT_FALSE(tree.handle_complaint(now, viewer.peer)) << "a few requests are usual";
  while (viewer.placed) tree.handle_complaint(now, viewer.peer);
  EXPECT_EQ(children_of(relay), children - 1);
  run_for(3s);
  EXPECT_TRUE(viewer.placed);
  EXPECT_NE(viewer.relay, relay);
}

}  // namespace
}  // namespace tidemesh::flow
