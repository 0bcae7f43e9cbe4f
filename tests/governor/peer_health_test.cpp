#include "governor/peer_health.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

using enum PeerMark;
using enum PeerRole;

struct PeerMarks : testing::Test {
  Instant now{1h};
  Peer peer{3};
  StreamId video = stream_of(RunTag{7}, Track::video), speech = stream_of(RunTag{7}, Track::speech);
  PeerHealth health;
};

TEST_F(PeerMarks, WhatBarsALesserRoleBarsEveryGreaterOne) {
  for (int mark = 0; mark <= static_cast<int>(poor_guardian); ++mark) {
    health.forget(peer);
    health.mark({peer, static_cast<PeerMark>(mark), kNever});
    for (int role = 1; role <= static_cast<int>(heir); ++role) {
      EXPECT_LE(health.allows(peer, static_cast<PeerRole>(role)),
                health.allows(peer, static_cast<PeerRole>(role - 1)))
          << mark;
    }
  }
}

TEST_F(PeerMarks, ADeadEndIsBarredOnlyFromThatStreamAndAWithholderFromAll) {
  health.mark({peer, dead_end, kNever, video});
  EXPECT_FALSE(health.allows(peer, upstream, video));
  EXPECT_TRUE(health.allows(peer, heir, speech));
  EXPECT_TRUE(health.allows(peer, guardian));

  health.mark({peer, withholder, kNever, video});
  EXPECT_FALSE(health.allows(peer, new_upstream, speech));
  EXPECT_TRUE(health.allows(peer, upstream, speech));
  EXPECT_TRUE(health.allows(Peer{4}, heir, video));
}

TEST_F(PeerMarks, AMarkThatIsRepeatedIsKeptOnceAndForTheLongerTime) {
  for (const Duration time : {30s, 5s}) health.mark({peer, dead_end, now + time, video});
  EXPECT_EQ(health.marks().size(), 1u);
  health.expire(now + 29s);
  EXPECT_TRUE(health.has(peer, dead_end, video));
  health.expire(now + 30s);
  EXPECT_TRUE(health.marks().empty());
}

TEST_F(PeerMarks, WhoeverNextGetsTheHandleOfOneThatHasGoneBeginsClean) {
  health.mark({peer, convicted, kNever});
  health.hear(now, peer, {.strain = 3});
  health.forget(peer);
  EXPECT_TRUE(health.allows(peer, relay));
  EXPECT_EQ(health.level(peer), 0);
}

}  // namespace
}  // namespace tidemesh
