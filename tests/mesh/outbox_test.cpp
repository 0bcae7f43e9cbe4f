#include "mesh/outbox.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

TEST(Outbox, GossipWaitsForABurstOfPressingLettersButNotForAStandingQueue) {
  const Peer pressed{1}, partner{2};
  for (const size_t waiting : {10, 500}) {
    Outbox outbox;
    outbox.push_gossip(partner, Bytes(100));
    for (size_t letter = 0; letter < waiting; ++letter)
      outbox.push_pressing({.to = pressed, .body = Bytes(10)});
    size_t before = 0;
    while (outbox.pop().value().to == pressed) ++before;
    EXPECT_GE(before, 10u);
    EXPECT_LE(before, 50u);
  }
}

TEST(Outbox, UrgentLettersGoFirstAndInOrderEvenWhenItIsFull) {
  Outbox outbox;
  for (int letter = 0; letter < 2000; ++letter) outbox.push_pressing({.to = Peer{0}, .body = Bytes(10)});
  for (const uint16_t peer : {1, 2})
    outbox.push_pressing({.to = Peer{peer}, .body = Bytes(10), .is_urgent = true});
  for (const uint16_t peer : {1, 2, 0}) EXPECT_EQ(outbox.pop().value().to, Peer{peer});
}

TEST(Outbox, IsSwampedByACrowdOnlyOnAThinUplinkAndThenServesTheFavouredFirst) {
  Outbox outbox;
  for (uint16_t peer = 0; peer < 30; ++peer) outbox.push_gossip(Peer{peer}, Bytes(600));
  EXPECT_TRUE(outbox.is_swamped(Rate::from_kbps(1500)));
  EXPECT_FALSE(outbox.is_swamped(Rate::from_kbps(20'000)));
  for (const uint16_t peer : {20, 10, 20, 99}) outbox.favour(Peer{peer});
  for (const uint16_t peer : {20, 10, 0}) EXPECT_EQ(outbox.pop().value().to, Peer{peer});
  while (outbox.pop()) continue;
  EXPECT_FALSE(outbox.is_swamped(Rate::from_kbps(1500)));
}

}  // namespace
}  // namespace tidemesh
