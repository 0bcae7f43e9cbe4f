#include <gtest/gtest.h>

#include <set>

#include "mesh/mesh.h"
#include "receive/mix.h"
#include "receive/unmixer.h"

namespace tidemesh {
namespace {

constexpr Peer kGuardian{1};
constexpr FrameNumber kNumber = 257;

Symbol symbol_in(const Bytes& record) {
  Reader in{record};
  return std::get<Symbol>(read_media_record(in).value());
}

// A ward of three streams, and one frame of each: of three symbols, one short symbol, and two.
class Mixes : public testing::Test {
 protected:
  static constexpr std::array<size_t, 3> kSizes{3 * kWideSymbolBytes, 90, kWideSymbolBytes + 1};
  using Loss = std::pair<size_t, uint8_t>;  // a frame, and a symbol of it

  Mixes() {
    for (const size_t size : kSizes) {
      Bytes& sealed = sealed_.emplace_back(size);
      for (uint8_t& byte : sealed) byte = static_cast<uint8_t>(random_());
      const StreamId stream = seats_.emplace_back(StreamId{static_cast<uint32_t>(2 * sealed_.size())});
      sent_.emplace_back(FrameHeader{stream, kNumber, static_cast<uint32_t>(size), Stamp{999}, size == 90, 2},
                         sealed);
      streams_.obtain(stream, Seed{}, PeerId{}, stream).landmark = Landmark{kNumber - 3};
    }
  }

  void receive(const Symbol& symbol) {
    FrameSlot& slot = streams_.find(symbol.frame.stream)->slots.obtain(kNumber, kNumber, Instant{});
    if (!slot.assembly) slot.assembly.emplace(symbol.frame);
    slot.assembly->absorb({kGuardian, kGuardian}, symbol);
    slot.done = slot.assembly->complete();
    unmixer_.notice(symbol.frame.stream, kNumber);
    unmix();
  }

  void push_frames(const std::set<Loss>& lost) {
    for (size_t frame = 0; frame < sent_.size(); ++frame) {
      for (uint8_t place = 0; place < sent_[frame].layout().symbols; ++place) {
        if (!lost.contains({frame, place})) receive(symbol_in(*sent_[frame].plain_symbol(0, place)));
      }
    }
  }

  void push_mix(const std::vector<uint8_t>& frames = {0, 1, 2}) {
    Mix mix{.seed = static_cast<uint16_t>(random_())};
    Bytes sum, record;
    for (const uint8_t seat : frames) add_part(mix, sum, seat, sent_[seat]);
    mix.sum = sum;
    Writer out{record};
    write_mix(out, mix);
    Reader in{record};
    unmixer_.add(Instant{}, kGuardian, std::get<Mix>(read_media_record(in).value()), seats_);
    EXPECT_TRUE(in.empty());
    unmix();
  }

  void unmix() {
    for (const Unmixer::Found& found : unmixer_.solve()) {
      FrameSlot& slot = streams_.find(found.header.stream)->slots.obtain(kNumber, kNumber, Instant{});
      slot.assembly.emplace(found.header, found.symbols);
      slot.done = true;
    }
  }

  bool has(size_t frame) {
    const Assembly* got = done_frame(streams_, seats_[frame], kNumber);
    Bytes scratch;
    return got && got->header() == sent_[frame].header() &&
           std::ranges::equal(got->sealed(scratch), sealed_[frame]);
  }

  Random random_{1};
  std::vector<StreamId> seats_;
  std::vector<Bytes> sealed_;
  std::vector<Assembly> sent_;
  Counters counters_;
  FlatMap<StreamId, StreamFrames> streams_;
  Unmixer unmixer_{counters_, streams_};
};

class MixesWithOneLoss : public Mixes, public testing::WithParamInterface<size_t> {};

TEST_P(MixesWithOneLoss, RepairItInWhicheverFrameItIs) {
  push_frames({{GetParam(), 0}});
  ASSERT_FALSE(has(GetParam()));
  push_mix();
  EXPECT_TRUE(has(GetParam()));
  EXPECT_EQ(counters_.useless_bytes_received, 0u);
}

INSTANTIATE_TEST_SUITE_P(Frames, MixesWithOneLoss, testing::Values(0, 1, 2));

TEST_F(Mixes, AsManyMixesAsLossesRepairThemAllWhereverTheyFall) {
  push_frames({{0, 1}, {1, 0}, {2, 0}, {2, 1}});
  for (int mixes = 0; mixes < 4; ++mixes) {
    EXPECT_FALSE(has(2));
    push_mix();
  }
  EXPECT_TRUE(has(0) && has(1) && has(2));
  EXPECT_EQ(counters_.useless_bytes_received, 0u);
}

TEST_F(Mixes, ALossThatIsBeyondHelpStopsMatteringWhenItLeavesTheWindow) {
  push_frames({{0, 0}, {0, 1}, {0, 2}, {2, 1}});
  push_mix();
  push_mix({1, 2});
  EXPECT_FALSE(has(0));
  EXPECT_TRUE(has(2));
}

TEST_F(Mixes, TwoLossesWaitForOneRepair) {
  push_frames({{0, 0}, {1, 0}});
  push_mix();
  EXPECT_FALSE(has(0));
  EXPECT_FALSE(has(1));

  receive(symbol_in(*sent_[1].fresh_symbol(0, true, random_)));
  EXPECT_TRUE(has(0));
  EXPECT_TRUE(has(1));
}

TEST_F(Mixes, OneThatOvertakesItsFramesIsKeptUntilItCanHelp) {
  push_mix();
  push_frames({{2, 0}});
  EXPECT_TRUE(has(2));
}

TEST_F(Mixes, OneThatIsNotNeededCostsASingleSymbol) {
  push_frames({});
  push_mix();
  EXPECT_EQ(counters_.useless_bytes_received, kLabelBytes + kWideSymbolBytes);
}

TEST_F(Mixes, OneThatNamesASeatsLastHolderYieldsNothing) {
  push_frames({{1, 0}});
  const StreamId newcomer{100};
  streams_.obtain(newcomer, Seed{}, PeerId{}, newcomer).landmark = Landmark{kNumber - 3};
  seats_[1] = newcomer;
  push_mix();
  EXPECT_EQ(done_frame(streams_, newcomer, kNumber), nullptr);
}

TEST_F(Mixes, NorDoesOneWhoseHashFitsBothHolders) {
  push_frames({{1, 0}});
  push_mix({0});
  Mix mix{.seed = 1};
  Bytes sum;
  for (const uint8_t seat : {0, 1, 2}) add_part(mix, sum, seat, sent_[seat]);
  mix.sum = sum;
  for (uint32_t id = 100; id == 100 || !has_same_streams(mix, seats_); id += 2) seats_[1] = StreamId{id};
  streams_.obtain(seats_[1], Seed{}, PeerId{}, seats_[1]).landmark = Landmark{kNumber - 3};
  unmixer_.add(Instant{}, kGuardian, mix, seats_);
  EXPECT_TRUE(unmixer_.solve().empty());
}

}  // namespace
}  // namespace tidemesh
