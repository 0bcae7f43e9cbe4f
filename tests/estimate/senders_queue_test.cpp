#include <gtest/gtest.h>

#include "base/random.h"
#include "estimate/downlink_capacity.h"

namespace tidemesh {
namespace {

// Five links, all with the same queue, on a downlink of 40 Mbit/s.
class EveryLinkQueues : public testing::Test {
 protected:
  // `share` of the datagrams follow the one before back to back.
  void receive(Duration time, Duration queued, double share) {
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += random_.chance(share) ? 200us : 3ms;
      downlink_.on_received(now_, 1000);
      if (now_ < sampled_at_ + 5ms) continue;
      sampled_at_ = now_;
      downlink_.on_sample({DelaySample::Direction::in, static_cast<Peer>(++samples_ % 5), now_, queued, 5});
      if (samples_ % 15 == 0) downlink_.update(now_);
    }
  }

  DownlinkCapacity downlink_;
  Random random_{1};
  Instant now_{1h};
  Instant sampled_at_ = kLongAgo;
  int samples_ = 0;
};

TEST_F(EveryLinkQueues, AndADownlinkWithGapsWaitsForItsSendersToDrain) {
  receive(2s, 0ms, 0.5);
  receive(1s, 200ms, 0.5);
  EXPECT_FALSE(downlink_.shortage());
  receive(1s, 200ms, 0.5);
  EXPECT_TRUE(downlink_.shortage());
}

TEST_F(EveryLinkQueues, AndOneWithNoneIsShortAtOnce) {
  receive(2s, 0ms, 0.5);
  receive(700ms, 200ms, 1);
  EXPECT_TRUE(downlink_.shortage());
}

}  // namespace
}  // namespace tidemesh
