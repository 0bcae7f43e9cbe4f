#include "receive/unchecked.h"

#include <gmock/gmock.h>

#include "receive/mix.h"

namespace tidemesh {
namespace {

using testing::ElementsAre;

constexpr StreamId kStream = stream_of(RunTag{3}, Track::video);
constexpr Peer kGateway{1};
constexpr Sender kHonest{Peer{2}, kGateway}, kLiar{Peer{3}, kGateway};

// Frame 7 of a stream, in two symbols, the second of which ends in a byte of padding.
struct Unchecked : testing::Test {
  Assembly* give(Sender sender, const FrameHeader& claim, uint8_t place) {
    const Layout layout = claim.layout();
    Bytes all = claim == header ? sealed : Bytes{};
    all.resize(layout.symbols * layout.symbol_bytes);
    if (!unchecked::make_room(frames, sender, claim)) return nullptr;
    FrameSlot& slot = frames.slots.obtain(claim.number, claim.number, Instant{});
    Assembly* assembly = unchecked::assembly_for(frames, slot, sender, claim);
    const ByteView payload = ByteView{all}.subspan(place * layout.symbol_bytes, layout.symbol_bytes);
    if (assembly) {
      assembly->absorb(
          sender, {claim, 0, false, place, coefficients_from_seed(place, layout.symbols_in(0)), payload});
    }
    return assembly;
  }

  bool passes(const Assembly& assembly, Duration later = {}) {
    Bytes scratch;
    return assembly.complete() && unchecked::open(frames.seal, assembly, frame.sent_at + later, scratch);
  }

  FrameHeader header_with(auto change) const {
    FrameHeader changed = header;
    change(changed);
    return changed;
  }

  const Identity source{Seed{1}};
  StreamFrames frames{Seed{2}, source.id(), kStream};
  const PlainFrame frame{.sent_at = Instant{24h}, .since_previous = 33ms, .data = Bytes(1600, 5)};
  const Bytes sealed = frames.seal.seal(source, 7, frame);
  const FrameHeader header = header_of(kStream, 7, frame, sealed.size());
};

TEST_F(Unchecked, ATrueFramePassesOnlyUnderItsOwnHeader) {
  EXPECT_TRUE(passes({header, sealed}));
  EXPECT_FALSE(passes({header_with([](auto& h) { h.key = true; }), sealed}));
  EXPECT_FALSE(passes({header_with([](auto& h) { h.layer = 2; }), sealed}));
  EXPECT_FALSE(
      passes({header_with([&](auto& h) { h.stamp = Stamp::of(frame.sent_at + 1ms); }), sealed}, 1ms));
}

TEST_F(Unchecked, ATrueFrameIsRefusedWhenItsStampComesRoundAgain) {
  constexpr Duration kRound = 65'536 * 512us;
  ASSERT_EQ(Stamp::of(frame.sent_at + kRound), header.stamp);
  EXPECT_FALSE(passes({header, sealed}, kRound));
}

TEST_F(Unchecked, ATrueFrameIsRefusedUnderAnyCutButItsSources) {
  for (const bool narrow : {false, true}) {
    const PlainFrame plain{.sent_at = frame.sent_at, .data = Bytes(kMaxSymbolBytes, 5), .narrow = narrow};
    const Bytes bytes = frames.seal.seal(source, 7, plain);
    FrameHeader claim = header_of(kStream, 7, plain, bytes.size());
    EXPECT_EQ(claim.layout().symbols, narrow ? 2u : 1u);
    EXPECT_TRUE(passes({claim, bytes}));
    EXPECT_EQ(header_from(label_of(claim), kStream, 7, claim.layout().symbols), claim) << "as in a mix";
    claim.cut = narrow ? Cut::wide : Cut::narrow;
    EXPECT_FALSE(passes({claim, bytes}));
  }
}

TEST_F(Unchecked, ATrueFrameIsRefusedWithRubbishInItsPadding) {
  ASSERT_EQ(2 * Layout(sealed.size(), Cut::wide).symbol_bytes, sealed.size() + 1);
  Bytes padded = sealed;
  padded.push_back(1);
  EXPECT_FALSE(passes({header, padded}));
}

TEST_F(Unchecked, AFalseClaimToItsNumberNeitherShutsOutNorEvictsTheTrueFrame) {
  give(kLiar, header_with([](auto& h) { h.sealed_bytes = 2000; }), 0);
  give(kHonest, header, 0);
  give(kLiar, header_with([](auto& h) { h.sealed_bytes = 2002; }), 0);
  Assembly* whole = give(kHonest, header, 1);
  ASSERT_TRUE(whole && passes(*whole));
  EXPECT_THAT(unchecked::settle(frames, *frames.slots.find(7), *whole), ElementsAre(kLiar, kLiar));
  EXPECT_EQ(frames.held_bytes, sealed.size());
}

TEST_F(Unchecked, WhoeverFillsAStreamWithHalfFramesLosesThemAndNobodyElseLosesAny) {
  for (const uint32_t bytes : {uint32_t{kMaxSealedFrameBytes}, 1400u}) {
    const auto flood = [&](FrameNumber first) {
      for (FrameNumber number = first; number < first + 500; ++number) {
        give(kLiar, {kStream, number, bytes, header.stamp}, 0);
      }
    };
    frames.slots = {};
    frames.held_bytes = 0;
    flood(1000);
    give(kHonest, header, 0);
    flood(2000);
    const Assembly* whole = give(kHonest, header, 1);
    EXPECT_TRUE(whole && passes(*whole));
  }
}

TEST_F(Unchecked, AFarOffNumberIsRefutedByTheNextTrueFrame) {
  give(kLiar, {kStream, 4'000'000'000, 2000, Stamp::of(frame.sent_at - 5ms)}, 0);
  give(kHonest, {kStream, 6, 2000, Stamp::of(frame.sent_at - 33ms)}, 0);
  give(kHonest, {kStream, 8, 2000, Stamp::of(frame.sent_at + 33ms)}, 0);
  EXPECT_THAT(unchecked::refute(frames, header), ElementsAre(kLiar));
  EXPECT_EQ(frames.slots.size(), 2u);
}

TEST_F(Unchecked, FramesThatHavePassedLeaveRoomForTwoSecondsOfAFastStreamButNotWithoutEnd) {
  for (const auto& [bytes, needed] : {std::pair{50'000u, 60u}, {200u, 2000u}}) {
    frames.slots = {};
    frames.held_bytes = 0;
    FrameNumber count = 0;
    for (; count < 10'000; ++count) {
      Assembly* assembly = give(kHonest, {kStream, 100 + count, bytes, header.stamp}, 0);
      if (!assembly) break;
      unchecked::settle(frames, *frames.slots.find(100 + count), *assembly);
    }
    EXPECT_GT(count, needed);
    EXPECT_LT(count, 10'000u);
    EXPECT_LT(frames.held_bytes, 40u << 20);
  }
}

}  // namespace
}  // namespace tidemesh
