#include "meeting/catch_up.h"

#include <gtest/gtest.h>

namespace tidemesh::meeting {
namespace {

constexpr Instant kStart{100s};
constexpr CatchUp::Answer kAgrees{.in_step = true, .caught_up = true};

TEST(CatchUp, OneMembersWordIsNotEnoughUnlessItChairs) {
  CatchUp node{false, kStart};
  node.note(kStart + 10ms, Peer{1}, kAgrees);
  node.note(kStart + 900ms, Peer{1}, kAgrees);
  node.note(kStart + 900ms, Peer{2}, {.in_step = true});
  EXPECT_FALSE(node.done());
  node.note(kStart + 950ms, Peer{3}, kAgrees);
  EXPECT_TRUE(node.done());

  CatchUp other{false, kStart};
  other.note(kStart + 10ms, Peer{1}, {.in_step = true, .caught_up = true, .chair = true});
  EXPECT_TRUE(other.done());
}

TEST(CatchUp, NodesThatAllStartTogetherBelieveEachOtherOnceNobodyKnowsMore) {
  CatchUp node{false, kStart};
  node.note(kStart + 1s, Peer{2}, {});
  node.note(kStart + 3s, Peer{1}, {.in_step = true});
  EXPECT_FALSE(node.done());
  node.note(kStart + 3s, Peer{2}, {.in_step = true});
  EXPECT_TRUE(node.done());
}

TEST(CatchUp, AMemberThatNeverAgreesHoldsItUpOnlyWhileOrdersComeOfIt) {
  CatchUp node{false, kStart};
  node.note(kStart, Peer{1}, {});
  node.note_progress(kStart + 4s);
  node.note(kStart + 8s, Peer{1}, {});
  EXPECT_FALSE(node.done());
  node.note(kStart + 10s, Peer{1}, {});
  EXPECT_TRUE(node.done());
}

}  // namespace
}  // namespace tidemesh::meeting
