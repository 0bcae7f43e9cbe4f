#include "overview/digest.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <ranges>

#include "overview/picture.h"

namespace tidemesh::overview {
namespace {

Digest digest_of(uint32_t head, std::string place = "", Digest::Sender sender = Digest::Sender::far_child) {
  return {.regions = {{ShortId{head}, std::move(place), {.nodes = 1, .upload = 400}}}, .sender = sender};
}

Diagnosis troubled(uint32_t who, Trouble cause, uint8_t lost, uint32_t suspect = 0) {
  return {Case{ShortId{who}, cause, lost, lost, ShortId{suspect}}, true, ShortId{suspect}, 140};
}

// 40 regions of 500, all of them in trouble.
Digest worst_day() {
  Digest all = digest_of(1);
  for (uint32_t region = 1; region <= 40; ++region) {
    Digest part = digest_of(region + 1, fmt::format("{:x>20}", region));
    for (uint32_t i = 0; i < 500; ++i)
      part.add(
          troubled(1000 * region + i, static_cast<Trouble>(i % kTroubles), (region + i) % 90 + 1, i % 9));
    part.trim();
    all.add(part);
  }
  all.trim();
  return all;
}

TEST(Digests, OfTwentyThousandInTroubleFitADatagramAndCountThemAll) {
  const Bytes bytes = write_digest(worst_day());
  EXPECT_LE(bytes.size(), kMaxPayloadBytes);
  Reader in{bytes};
  const Digest read = read_digest(in).value();
  EXPECT_TRUE(in.empty());
  EXPECT_EQ(read.totals().people, 20'000);
  EXPECT_EQ(read.totals().troubled, 20'000);
  EXPECT_EQ(read.totals().mean_delay_ms(), 140);
  EXPECT_EQ(read.regions.size(), kMostRegions);
  ASSERT_EQ(read.cases.size(), kMostCases);
  EXPECT_EQ(read.cases.back().speech_lost, 90);
}

TEST(Digests, AreRefusedIfCutShort) {
  const Bytes bytes = write_digest(worst_day());
  for (size_t size = 0; size < bytes.size(); ++size) {
    Reader in{ByteView{bytes}.first(size)};
    EXPECT_FALSE(read_digest(in)) << size;
  }
}

// Or one member's nonsense would have its parent's digest refused, with all the others in it.
RC_GTEST_PROP(Digests, ThatCanBeReadCanBePassedOn,
              (const std::vector<std::pair<uint16_t, uint8_t>>& damage)) {
  static const Digest sound = worst_day();
  Bytes bytes = write_digest(sound);
  for (const auto& [at, byte] : damage | std::views::take(3)) bytes[at % bytes.size()] = byte;
  Reader in{bytes};
  Digest sum = sound;
  sum.add(read_digest(in).value_or(Digest{.depth = kDeepest}));
  sum.trim();
  const Bytes passed = write_digest(sum);
  Reader again{passed};
  RC_ASSERT(passed.size() <= kMaxPayloadBytes);
  RC_ASSERT(read_digest(again).value().totals().people >= 20'000u);
}

TEST(Digests, JoinNeighboursUnlessTheyNameDifferentPlaces) {
  constexpr auto kNear = Digest::Sender::near_child;
  Digest sum = digest_of(1);
  for (const Digest& each : {digest_of(2, "", kNear), digest_of(3, "Miami", kNear),
                             digest_of(4, "Tampa", kNear), digest_of(5, "Miami"), digest_of(6)})
    sum.add(each);
  sum.trim();
  std::map<std::string, uint32_t> nodes;
  for (const Region& region : sum.regions) nodes.emplace(region.place, region.totals.nodes);
  EXPECT_EQ(nodes, (std::map<std::string, uint32_t>{{"Miami", 4}, {"Tampa", 1}, {"", 1}}));
}

TEST(Digests, KeepRoomForOtherTroublesWhileOneSourceFailsEverybody) {
  Digest sum = digest_of(1);
  for (uint32_t who = 100; who < 200; ++who) sum.add(troubled(who, Trouble::network, 100, 7));
  sum.add(troubled(5, Trouble::computer, 20));
  sum.trim();
  EXPECT_EQ(sum.cases.back().who, ShortId{5});
  EXPECT_EQ(sum.suspects.at(0).viewers, 100);
}

TEST(Blame, FallsOnASourceOnlyIfItsViewersCannotAllBeAtFault) {
  EXPECT_TRUE(is_to_blame({.viewers = 3}, 4));
  EXPECT_FALSE(is_to_blame({.viewers = 2}, 8));
  EXPECT_FALSE(is_to_blame({.viewers = 1}, 1));
  EXPECT_TRUE(is_to_blame({.viewers = 1, .admits = true}, 1));
  EXPECT_TRUE(is_to_blame({.viewers = 200}, 600));
  EXPECT_FALSE(is_to_blame({.viewers = 200, .as_too_far = 200}, 600));
}

}  // namespace
}  // namespace tidemesh::overview
