#include "roaming/lanes.h"

#include <gmock/gmock.h>

#include <set>

namespace tidemesh::roaming {
namespace {

using testing::ElementsAre;

class AGuestsLanes : public testing::Test {
 protected:
  // Returns how many were dialled meanwhile.
  size_t pass(Duration time, size_t asked_for, const std::set<DoorId>& answering) {
    size_t dials = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
      for (const auto [kind, lane] : lanes_.tick(now_, {asked_for}, answered_at_)) {
        dials += kind == Command::Kind::dial ? 1 : 0;
        if (kind == Command::Kind::dial) answered_at_[lane] = kLongAgo;
        if (kind == Command::Kind::ping && answering.contains(lane)) answered_at_[lane] = now_;
      }
    }
    return dials;
  }

  std::set<DoorId> used_for_a_key_frame() { return used_for(10'000); }
  std::set<DoorId> used_for(size_t bytes) {
    std::set<DoorId> used;
    for (const Lanes::Symbol& symbol : lanes_.cut(now_, Bytes(bytes), 0ms)) used.insert(symbol.lane);
    return used;
  }

 private:
  Lanes lanes_;
  Instant now_;
  std::array<Instant, Lanes::kMost> answered_at_;
};

TEST_F(AGuestsLanes, AreFewWhateverTheHostAsksFor) { EXPECT_EQ(pass(60s, 255, {0, 1, 2, 3, 4, 5}), 6u); }

TEST_F(AGuestsLanes, CarryFramesOnlyWhileTheyAnswer) {
  EXPECT_THAT(used_for_a_key_frame(), ElementsAre(Lanes::kMainLine));
  pass(1s, 3, {0, 1, 2});
  EXPECT_THAT(used_for_a_key_frame(), ElementsAre(0, 1, 2));
  pass(500ms, 3, {0, 2});
  EXPECT_THAT(used_for_a_key_frame(), ElementsAre(0, 2));
  pass(100ms, 0, {0, 2});
  EXPECT_THAT(used_for_a_key_frame(), ElementsAre(Lanes::kMainLine));
}

TEST_F(AGuestsLanes, KeepOneFreeOfAKeyFrameAndSpeechApartFromItsRepair) {
  pass(1s, 4, {0, 1, 2, 3});
  EXPECT_THAT(used_for_a_key_frame(), ElementsAre(0, 1, 2));
  EXPECT_THAT(used_for(100), ElementsAre(testing::_, 3));
}

TEST_F(AGuestsLanes, ThatNeverOpenAreDialledEverMoreRarely) { EXPECT_LT(pass(600s, 3, {}), 60u); }

}  // namespace
}  // namespace tidemesh::roaming
