#include "node/guests_rig.h"

namespace tidemesh::test {
namespace {

TEST_F(Guests, OneWhoIsRemovedGetsNoNewKeyFromAHostThatMissedIt) {
  const Guest& outcast = add(1);
  const Guest& honest = add(2);
  run_for(3s);
  // No signature will check against another meeting's key.
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  const_cast<Key&>(nodes[1]->meeting().log().key()) = {};
  order(Verb::remove, outcast);
  count();
  EXPECT_EQ(outcast.frames.at(Track::speech), 25);
  EXPECT_EQ(outcast.key_needed, 1);
  EXPECT_EQ(outcast.key_given, 0);
  EXPECT_EQ(honest.key_needed, 1);
  EXPECT_EQ(honest.key_given, 1);
}

TEST_F(Guests, OneWhoDrawsNoKeyAfterARemovalIsPassedOnForUnderASecond) {
  const Guest& speaker = add(1, true);
  const Guest& outcast = add(2);
  run_for(3s);
  count();
  ASSERT_GT(played_bytes[speaker.identity.id()], 0);
  order(Verb::remove, outcast);
  count();
  EXPECT_EQ(played_bytes[speaker.identity.id()], 0);
}

}  // namespace
}  // namespace tidemesh::test
