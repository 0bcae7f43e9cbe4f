#include "receive/assembly.h"

#include <gmock/gmock.h>

#include "mesh/mesh.h"

namespace tidemesh {
namespace {

constexpr Peer kHonest{1}, kLiar{2};

struct SealedFrame {
  explicit SealedFrame(size_t size)
      : bytes(size), header{StreamId{6}, 300, static_cast<uint32_t>(size), Stamp{9}} {
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random());
  }

  Random random{1};
  Bytes bytes;
  FrameHeader header;
};

bool deliver(Assembly& to, Peer from, const Bytes& record) {
  Reader in{record};
  const Symbol symbol = std::get<Symbol>(read_media_record(in).value());
  EXPECT_EQ(symbol.frame, to.header());
  return to.absorb({from, from}, symbol);
}

TEST(Assembly, FreshSymbolsAloneRebuildFramesOfEverySizeWithNoneWasted) {
  for (const size_t size :
       {size_t{1}, kWideSymbolBytes, kWideSymbolBytes + 1, size_t{15'001}, kMaxSealedFrameBytes}) {
    SealedFrame frame{size};
    Assembly source{frame.header, frame.bytes}, receiver{frame.header};
    for (size_t at = 0; at < source.layout().generations; ++at) {
      while (!receiver.generation(at).complete()) {
        ASSERT_TRUE(deliver(receiver, kHonest, *source.fresh_symbol(at, true, frame.random)));
      }
    }
    Bytes scratch;
    ASSERT_TRUE(receiver.complete());
    EXPECT_TRUE(std::ranges::equal(receiver.sealed(scratch), frame.bytes)) << size;
  }
}

TEST(Assembly, ARelayThatCannotDecodeStillRecodesSomethingUseful) {
  SealedFrame frame{3 * kWideSymbolBytes};
  Assembly source{frame.header, frame.bytes}, relay{frame.header}, receiver{frame.header};
  deliver(relay, kHonest, *source.plain_symbol(0, 0));
  deliver(relay, kHonest, *source.plain_symbol(0, 1));
  deliver(receiver, kHonest, *source.plain_symbol(0, 1));
  deliver(receiver, kHonest, *source.plain_symbol(0, 2));

  EXPECT_TRUE(deliver(receiver, kHonest, *relay.fresh_symbol(0, true, frame.random)));
  Bytes scratch;
  EXPECT_TRUE(std::ranges::equal(receiver.sealed(scratch), frame.bytes));
}

TEST(Assembly, TheRelayThatSpoiltAFrameIsFoundAndNobodyElse) {
  SealedFrame frame{3 * kWideSymbolBytes};
  Assembly source{frame.header, frame.bytes}, receiver{frame.header};
  Bytes spoilt = *source.fresh_symbol(0, false, frame.random);
  spoilt.back() ^= 1;
  deliver(receiver, kHonest, *source.plain_symbol(0, 0));
  deliver(receiver, kLiar, spoilt);
  deliver(receiver, kHonest, *source.fresh_symbol(0, false, frame.random));
  EXPECT_THAT(receiver.liars(source), testing::ElementsAre(Sender{kLiar, kLiar}));
}

TEST(Records, AStampIsReadRightAcrossItsWrap) {
  for (Instant sent{-40s}; sent < Instant{40s}; sent += 777ms) {
    EXPECT_LT(std::chrono::abs(Stamp::of(sent).near(sent + 140ms) - sent), 512us);
  }
}

}  // namespace
}  // namespace tidemesh
