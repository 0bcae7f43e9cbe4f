#include <gmock/gmock.h>

#include "node/gathering.h"

namespace tidemesh::test {
namespace {

TEST(ABatchOfSpeech, OfTenSecondsArrivesWhole) {
  Gathering call{2};
  call[0].set_microphone(call.now, true);
  call[1].watch(call.now, {.all_others = true});
  call.run_for(5s);
  const Bytes packet(20, 1);
  const auto speak = [&] {
    return call[0].publish(call.now, call.now, Track::speech, {.codec = Codec::opus}, packet);
  };
  for (int count = 0; count < 500; ++count) {
    ASSERT_TRUE(speak()) << count;
    if (count % 10 == 9) call.run_for(1ms);
  }
  call.run_for(1s);
  EXPECT_EQ(call.machines[1].played, 500u);
}

}  // namespace
}  // namespace tidemesh::test
