#include "wire/session.h"

#include <gtest/gtest.h>

#include <set>

namespace tidemesh {
namespace {

struct SealedLink : testing::Test {
  Datagram seal() {
    Datagram datagram;
    sender.seal({.body = words}, datagram);
    return datagram;
  }
  std::optional<Session::Order> open(Datagram datagram) {
    const auto opened = receiver.open({datagram.bytes.data(), datagram.size});
    if (!opened) return std::nullopt;
    EXPECT_TRUE(std::ranges::equal(opened->contents.body, words));
    return opened->order;
  }

  const Bytes words = Bytes(100, 'w');
  Session sender{{Key{1}, Key{2}}, Slot{7}};
  Session receiver{{Key{2}, Key{1}}, Slot{8}};
};

TEST_F(SealedLink, AddsTwentyTwoBytesAndHidesTheRest) {
  const Datagram datagram = seal();
  EXPECT_EQ(datagram.size, words.size() + 22);
  EXPECT_LT(std::ranges::count(datagram.view(), 'w'), 10);
}

TEST_F(SealedLink, PaddingFillsAWideDatagramAndComesOffAgain) {
  const Bytes stamp(Session::kStampBytes, 's');
  const size_t most =
      kWideDatagramBytes - Session::kOverheadBytes - Session::kLeastPaddingBytes - stamp.size();
  for (const Bytes& body : {Bytes{}, words, Bytes(most, 'b')}) {
    Datagram datagram;
    sender.seal({.body = body, .timing = stamp, .padded = true}, datagram);
    EXPECT_EQ(datagram.size, kWideDatagramBytes);
    const Session::Contents opened = receiver.open({datagram.bytes.data(), datagram.size}).value().contents;
    EXPECT_TRUE(opened.padded && std::ranges::equal(opened.body, body));
    EXPECT_TRUE(std::ranges::equal(opened.timing, stamp));
  }
}

TEST_F(SealedLink, TellsOvertakenDatagramsFromRepeats) {
  const Datagram first = seal();
  const Datagram second = seal();
  EXPECT_EQ(open(second), Session::Order::newest);
  EXPECT_EQ(open(first), Session::Order::overtaken);
  EXPECT_EQ(open(first), Session::Order::repeated);
  EXPECT_EQ(open(second), Session::Order::repeated);
}

TEST_F(SealedLink, RefusesEveryFlippedBitAndEveryCut) {
  const Datagram datagram = seal();
  for (size_t bit = 0; bit < 8 * datagram.size; ++bit) {
    Datagram altered = datagram;
    altered.bytes[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(open(altered)) << bit;
    altered = datagram;
    altered.size = bit / 8;
    EXPECT_FALSE(open(altered)) << bit;
  }
  EXPECT_EQ(open(datagram), Session::Order::newest);
}

TEST_F(SealedLink, RefusesItsOwnDatagramsReflected) {
  Datagram datagram = seal();
  EXPECT_FALSE(sender.open({datagram.bytes.data(), datagram.size}));
}

TEST(ReplayWindow, AcceptsEachCounterOnceHoweverTheyJump) {
  Random random{1};
  ReplayWindow window;
  std::set<uint64_t> accepted;
  for (int i = 0; i < 100'000; ++i) {
    const uint64_t counter =
        std::max<uint64_t>(window.end() + random.below(random.chance(0.01) ? 4000 : 1100), 1050) - 1050;
    const bool too_old = counter + ReplayWindow::kSpan < window.end();
    ASSERT_EQ(window.seen(counter), too_old || accepted.contains(counter)) << counter;
    if (window.seen(counter)) continue;
    window.insert(counter);
    accepted.insert(counter);
  }
}

TEST(Counters, AreRecoveredAcrossTheWrapOfTheirLowBits) {
  constexpr int64_t kWrap = int64_t{3} << 30;
  EXPECT_EQ(unwrap(2, 30, kWrap - 5), kWrap + 2);
  EXPECT_EQ(unwrap((1 << 30) - 5, 30, kWrap + 2), kWrap - 5);
  EXPECT_EQ(unwrap((1 << 24) - 1, 24, 3), -1);
}

}  // namespace
}  // namespace tidemesh
