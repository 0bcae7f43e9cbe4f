#include "roaming/lane.h"

#include <gtest/gtest.h>

namespace tidemesh::roaming {
namespace {

class AGuestsLane : public testing::Test {
 protected:
  void pass(Duration time, Lane::Terms terms, bool answers) {
    for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
      const Lane::Step step = lane_.tick(now_, terms, answered_at_);
      dials += step == Lane::Step::dial ? 1 : 0;
      if (step == Lane::Step::dial) answered_at_ = kLongAgo;
      if (step == Lane::Step::ping && answers) answered_at_ = now_;
      padded += lane_.take_padding(now_);
    }
  }
  bool is_usable(Duration main_lines_silence = 0ms) const {
    return lane_.is_usable(now_, main_lines_silence);
  }

  size_t take_load(size_t packets) { return lane_.take_load(now_, packets); }

  size_t dials = 0;
  size_t padded = 0;

 private:
  Lane lane_;
  Instant now_;
  Instant answered_at_ = kLongAgo;
};

TEST_F(AGuestsLane, CarriesFramesOnlyWhileItAnswers) {
  EXPECT_FALSE(is_usable());
  pass(1s, {true}, true);
  EXPECT_TRUE(is_usable());
  pass(500ms, {true}, false);
  EXPECT_FALSE(is_usable());
  pass(500ms, {true}, true);
  EXPECT_TRUE(is_usable());
  EXPECT_EQ(dials, 1U);
  pass(100ms, {false}, true);
  EXPECT_FALSE(is_usable());
}

TEST_F(AGuestsLane, CarriesABoundedLoadForItsHostsProbe) {
  EXPECT_EQ(take_load(3), 0U);
  pass(1s, {true}, true);
  size_t sent = take_load(3);
  EXPECT_EQ(sent, 3U);
  for (int asked = 0; asked < 1000; ++asked) sent += take_load(255);
  EXPECT_EQ(sent, Lane::kMostLoadPackets);
}

TEST_F(AGuestsLane, KeepsItsFramesWhileTheMainLineIsSilentToo) {
  pass(1s, {true}, true);
  pass(1s, {true}, false);
  EXPECT_TRUE(is_usable(1s));
}

TEST_F(AGuestsLane, IsPaddedOnceEachTimeItOpensAndModestlyWhateverTheHostAsksFor) {
  const Lane::Terms greedy{.is_wanted = true, .padding_packets = 255};
  pass(1s, greedy, false);
  EXPECT_EQ(padded, 0U);
  pass(60s, greedy, true);
  EXPECT_EQ(padded, Lane::kMostPaddingPackets);
  pass(3s, greedy, false);
  pass(1s, greedy, true);
  EXPECT_EQ(padded, 2 * Lane::kMostPaddingPackets);
}

TEST_F(AGuestsLane, CarriesNoFrameUntilItsPaddingHasPassed) {
  const Lane::Terms terms{.is_wanted = true, .padding_packets = 40};
  pass(200ms, terms, true);
  pass(200ms, terms, false);
  EXPECT_EQ(padded, 40U);
  EXPECT_FALSE(is_usable());
  pass(200ms, terms, true);
  EXPECT_TRUE(is_usable());
}

TEST_F(AGuestsLane, ThatNeverOpensIsDialledEverMoreRarely) {
  pass(600s, {true}, false);
  EXPECT_LT(dials, 20U);
}

}  // namespace
}  // namespace tidemesh::roaming
