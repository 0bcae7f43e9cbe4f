#include "relay/mixes.h"

#include <gtest/gtest.h>

#include <set>

namespace tidemesh {
namespace {

constexpr Peer kGateway{1};
constexpr FrameNumber kNumber = 7;

Symbol symbol_in(const Bytes& record) {
  Reader in{record};
  return std::get<Symbol>(read_media_record(in).value());
}

// A viewer of three streams, and one frame of each: of three symbols, one short symbol, and two.
class Mixes : public testing::Test {
 protected:
  static constexpr std::array<size_t, 3> kSizes{2 * kMaxSymbolBytes + 700, 90, kMaxSymbolBytes + 1};

  Mixes() {
    for (const size_t size : kSizes) {
      Bytes& sealed = sealed_.emplace_back(size);
      for (uint8_t& byte : sealed) byte = static_cast<uint8_t>(random_());
      const FrameHeader header{StreamId{static_cast<uint32_t>(2 * sealed_.size())}, kNumber,
                               static_cast<uint32_t>(size), Stamp{9}};
      sent_.emplace_back(header, sealed);
      StreamFrames& frames = streams_.obtain(header.stream, Seed{}, PeerId{}, header.stream);
      frames.slots.obtain(kNumber, kNumber, Instant{}).assembly.emplace(header);
    }
  }

  FrameSlot& slot_of(StreamId stream) { return *streams_.find(stream)->slots.find(kNumber); }

  void receive(const Symbol& symbol) {
    FrameSlot& slot = slot_of(symbol.frame.stream);
    EXPECT_TRUE(slot.assembly->absorb(kGateway, symbol));
    slot.done = slot.assembly->complete();
  }

  // Each of the frames named loses its first symbol.
  void push_frames(const std::set<size_t>& with_a_loss) {
    for (size_t frame = 0; frame < sent_.size(); ++frame) {
      for (uint8_t place = with_a_loss.contains(frame); place < sent_[frame].layout().symbols; ++place) {
        receive(symbol_in(*sent_[frame].plain_symbol(0, place)));
      }
    }
  }

  void push_mix() {
    MixWriter mix;
    for (Assembly& frame : sent_) mix.add(*frame.fresh_symbol(0, false, random_));
    const Bytes record = mix.record();
    Reader in{record};
    unmixer_.add(Instant{}, kGateway, std::get<Mix>(read_media_record(in).value()));
    EXPECT_TRUE(in.empty());
    unmix();
  }

  void unmix() {
    while (const auto found = unmixer_.poll()) receive(found->symbol);
  }

  bool has(size_t frame) {
    const FrameSlot& slot = slot_of(sent_[frame].header().stream);
    Bytes scratch;
    return slot.done && std::ranges::equal(slot.assembly->sealed(scratch), sealed_[frame]);
  }

  Random random_{1};
  std::vector<Bytes> sealed_;
  std::vector<Assembly> sent_;
  Counters counters_;
  FlatMap<StreamId, StreamFrames> streams_;
  Unmixer unmixer_{counters_, streams_};
};

class MixesWithOneLoss : public Mixes, public testing::WithParamInterface<size_t> {};

TEST_P(MixesWithOneLoss, RepairItInWhicheverFrameItIs) {
  push_frames({GetParam()});
  ASSERT_FALSE(has(GetParam()));
  push_mix();
  EXPECT_TRUE(has(GetParam()));
  EXPECT_EQ(counters_.useless_bytes_received, 0u);
}

INSTANTIATE_TEST_SUITE_P(Frames, MixesWithOneLoss, testing::Values(0, 1, 2));

TEST_F(Mixes, TwoLossesWaitForOneRepair) {
  push_frames({0, 1});
  push_mix();
  EXPECT_FALSE(has(0));
  EXPECT_FALSE(has(1));

  receive(symbol_in(*sent_[1].fresh_symbol(0, true, random_)));
  unmix();
  EXPECT_TRUE(has(0));
  EXPECT_TRUE(has(1));
}

TEST_F(Mixes, OneThatOvertakesItsFramesIsKeptUntilItCanHelp) {
  push_mix();
  push_frames({2});
  unmix();
  EXPECT_TRUE(has(2));
}

TEST_F(Mixes, OneThatIsNotNeededCostsASingleSymbol) {
  push_frames({});
  push_mix();
  EXPECT_EQ(counters_.useless_bytes_received, sent_[0].layout().symbol_bytes);
}

}  // namespace
}  // namespace tidemesh
