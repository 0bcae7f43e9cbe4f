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

}  // namespace
}  // namespace tidemesh
