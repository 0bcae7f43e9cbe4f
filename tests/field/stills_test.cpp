#include "field/stills.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace tidemesh::field {
namespace {

using testing::Each;

constexpr int kBlocks = 12;

// A screen of one row. Each picture is a byte for each of its blocks, which says what that block showed.
class SlowScreen : public testing::Test {
 protected:
  struct Shown {
    uint8_t content;
    bool sharp;
    bool operator==(const Shown&) const = default;
  };

  void change(int first, int count, bool is_lost = false) {
    for (int at = first; at < first + count; ++at) ++versions.at(at);
    if (!is_lost) share({false, first, 0, count, 1, ByteView{versions}.subspan(first, count)});
  }
  void sharpen(int at) { share({true, at, 0, 1, 1, Bytes(500, versions.at(at))}); }
  void share(const media::ScreenPatch& patch) {
    kept.add(number++,
             media::write_screen_frame({7, kBlocks * media::kScreenBlockPx, 100, versions, {patch}}));
  }

  // Takes the next still as a page does. False if there is none.
  bool view() {
    const Bytes data = stills.next(kept);
    const std::optional<media::ScreenFrame> frame = media::read_screen_frame(data);
    if (!frame) return false;
    for (int at = 0; at < kBlocks; ++at) {
      if (shown.at(at) && shown.at(at)->content != frame->versions[at]) shown.at(at).reset();
    }
    for (const media::ScreenPatch& patch : frame->patches) {
      for (int at = patch.column; at < patch.column + patch.columns; ++at) {
        if (!shown.at(at) || patch.sharp) shown.at(at) = {patch.file[at - patch.column], patch.sharp};
        EXPECT_EQ(shown.at(at)->content, frame->versions[at])
            << "a picture passes for one of another version";
      }
    }
    return true;
  }
  int view_all() {
    int count = 0;
    while (count < 100 && view()) ++count;
    return count;
  }

  Bytes versions = Bytes(kBlocks);
  FrameNumber number = 0;
  KeptScreen kept;
  Stills stills;
  std::array<std::optional<Shown>, kBlocks> shown;
};

TEST_F(SlowScreen, ComesAsADraftAndThenSharpAndOnlyOnce) {
  for (int slide = 0; slide < 3; ++slide) change(0, kBlocks);
  for (int at = 0; at < kBlocks; ++at) sharpen(at);
  view();
  EXPECT_THAT(shown, Each(testing::Optional(Shown{3, false})));
  EXPECT_EQ(view_all(), 4);
  EXPECT_THAT(shown, Each(testing::Optional(Shown{3, true})));
  sharpen(0);
  EXPECT_FALSE(view());
}

TEST_F(SlowScreen, IsBlankedWhereTheBridgeHasMissedAChange) {
  change(0, kBlocks);
  view_all();
  change(0, 2, /*is_lost=*/true);
  sharpen(5);
  view();
  EXPECT_EQ(shown[1], std::nullopt);
  EXPECT_EQ(shown[2], (Shown{1, false}));
}

TEST_F(SlowScreen, GrowsSharpBesideAFilm) {
  change(0, kBlocks);
  for (int at = 4; at < kBlocks; ++at) sharpen(at);
  for (int turn = 0; turn < 8; ++turn) {
    change(0, 4);
    view();
    EXPECT_NE(shown[0], std::nullopt);
  }
  EXPECT_EQ(shown.back(), (Shown{1, true}));
}

TEST_F(SlowScreen, EndsRightWhateverHasHappened) {
  Random random{1};
  for (int round = 0; round < 200; ++round) {
    for (int step = 0; step < 20; ++step) {
      const int at = static_cast<int>(random() % kBlocks);
      if (random.chance(0.4)) change(at, 1 + static_cast<int>(random() % (kBlocks - at)), random.chance(0.2));
      if (random.chance(0.6)) sharpen(at);
      if (random.chance(0.3)) view();
    }
    for (int at = 0; at < kBlocks; ++at) sharpen(at);
    ASSERT_LT(view_all(), 30);
    for (int at = 0; at < kBlocks; ++at) ASSERT_EQ(shown.at(at), (Shown{versions.at(at), true}));
  }
}

}  // namespace
}  // namespace tidemesh::field
