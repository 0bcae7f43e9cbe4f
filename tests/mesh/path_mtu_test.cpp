#include <gtest/gtest.h>

#include "mesh/network.h"

namespace tidemesh::test {
namespace {

// One host sends another the longest payload that it may, fifty times a second.
struct PathMtuOfALink : testing::Test {
  PathMtuOfALink() {
    for (int i = 0; i < 5; ++i) network.add({});
    network.drops = [this](const Network::Packet& packet) {
      too_long += packet.bytes.size() > carried;
      return packet.bytes.size() > carried;
    };
    network.run_for(3s);
    network[kSender].wants = {kReceiver};
    network[kSender].talks = true;
    network[kSender].payload_bytes = kWidePayloadBytes - 30;
  }
  bool is_wide() {
    return network[kSender].mesh->payload_room(*network.peer(kSender, kReceiver)) == kWidePayloadBytes;
  }

  static constexpr size_t kSender = 3, kReceiver = 4;
  Network network;
  size_t carried = kWideDatagramBytes;
  int too_long = 0;
};

TEST_F(PathMtuOfALink, IsFoundWideAtOnceAndStaysSoThroughOrdinaryLoss) {
  EXPECT_LT(network.run_until([&] { return is_wide(); }, 5s), 1s);
  int wide = 0;
  for (int look = 0; look < 600; ++look, wide += is_wide()) network.run_for(100ms);
  EXPECT_GE(wide, 590);
}

TEST_F(PathMtuOfALink, StaysNarrowIfOneByteIsLackingAndProbesSeldom) {
  carried = kWideDatagramBytes - 1;
  EXPECT_EQ(network.run_until([&] { return is_wide(); }, 60s), 60s);
  EXPECT_LE(too_long, 8);
  EXPECT_GT(network[kReceiver].payloads_from[kSender], network[kSender].payloads_sent * 0.96);
}

TEST_F(PathMtuOfALink, FollowsAPathThatNarrowsInSilenceAndWidensAgain) {
  for (const size_t narrow : {kMaxDatagramBytes, kWideDatagramBytes - 1}) {
    ASSERT_LT(network.run_until([&] { return is_wide(); }, 10s), 10s);
    carried = narrow;
    EXPECT_LT(network.run_until([&] { return !is_wide(); }, 5s), 1500ms);
    EXPECT_EQ(network.run_until([&] { return is_wide(); }, 2s), 2s);
    carried = kWideDatagramBytes;
  }
}

TEST_F(PathMtuOfALink, IsNotProbedForPayloadsThatFitAnyPath) {
  carried = kMaxDatagramBytes;
  network[kSender].payload_bytes = kMaxPayloadBytes;
  network.run_for(5s);
  EXPECT_EQ(too_long, 0);
}

}  // namespace
}  // namespace tidemesh::test
