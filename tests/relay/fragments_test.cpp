#include "relay/fragments.h"

#include <gtest/gtest.h>

#include <numeric>

#include "mesh/mesh.h"

namespace tidemesh {
namespace {

struct Fragments : testing::Test {
  Fragments() { std::iota(record.begin(), record.end(), uint8_t{}); }
  std::array<Bytes, 2> halves(uint16_t number) const {
    return fragments_of(record, number, kMaxPayloadBytes);
  }
  std::optional<Bytes> add(const Bytes& fragment, Peer from = Peer{1}) {
    Reader in{fragment};
    std::optional<Bytes> whole = reassembler.add(from, in);
    EXPECT_TRUE(in.ok() && in.empty());
    return whole;
  }

  Bytes record = Bytes(kWidePayloadBytes);
  Reassembler reassembler;
};

TEST_F(Fragments, FitANarrowLinkAndJoinInEitherOrder) {
  const auto one = halves(1), two = halves(2);
  EXPECT_EQ(one[0].size(), kMaxPayloadBytes);
  EXPECT_FALSE(add(one[0]));
  EXPECT_FALSE(add(two[1]));
  EXPECT_EQ(add(one[1]), record);
  EXPECT_EQ(add(two[0]), record);
}

TEST_F(Fragments, OfDifferentPeersNeitherJoinNorPushEachOtherOut) {
  EXPECT_FALSE(add(halves(1)[0]));
  for (uint16_t number = 0; number < 1000; ++number) EXPECT_FALSE(add(halves(number)[1], Peer{2}));
  EXPECT_FALSE(add(halves(0)[0], Peer{2})) << "only a few are kept";
  EXPECT_EQ(add(halves(1)[1]), record);
}

TEST_F(Fragments, ThatAreCutShortAreRejected) {
  const Bytes fragment = halves(1)[1];
  for (size_t size = 1; size < fragment.size(); ++size) {
    Reader in{ByteView{fragment}.first(size)};
    EXPECT_FALSE(reassembler.add(Peer{1}, in) || in.ok()) << size;
  }
}

}  // namespace
}  // namespace tidemesh
