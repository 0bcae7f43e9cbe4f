#include "coding/stripe.h"

#include <gtest/gtest.h>

namespace tidemesh::stripe {
namespace {

Bytes drawn_message(Random& random, size_t size) {
  Bytes message(size);
  for (uint8_t& byte : message) byte = static_cast<uint8_t>(random());
  return message;
}

struct Carried {
  double whole;  // of the messages
  double cost;   // bytes sent for each of theirs
};

Carried carry_camera(double loss) {
  constexpr size_t kFrames = 5000, kFrameBytes = 1700;
  Random random{1};
  Sender sender;
  Receiver receiver;
  size_t whole = 0, sent = 0;
  for (size_t frame = 0; frame < kFrames; ++frame) {
    const Bytes message = drawn_message(random, kFrameBytes);
    for (const Bytes& symbol : sender.cut(message, receiver.loss())) {
      sent += symbol.size();
      if (!random.chance(loss)) whole += receiver.add(Instant{frame * 33ms}, symbol) == message ? 1 : 0;
    }
  }
  return {static_cast<double>(whole) / kFrames, static_cast<double>(sent) / kFrames / kFrameBytes};
}

TEST(Stripes, RepairFollowsTheLossUpToTwiceTheBytes) {
  EXPECT_EQ(carry_camera(0).whole, 1);
  EXPECT_LT(carry_camera(0).cost, 1.05);
  EXPECT_GT(carry_camera(0.02).whole, 0.997);
  EXPECT_LT(carry_camera(0.02).cost, 1.55);
  EXPECT_LT(carry_camera(0.4).cost, 2.05);
}

TEST(Stripes, AMessageOfAnySizeComesOnceWithoutItsFirstSymbol) {
  Random random{2};
  Sender sender;
  Receiver receiver;
  for (const size_t size :
       {size_t{1}, kMaxSymbolBytes, kMaxSymbolBytes + 1, size_t{40'000}, Receiver::kMaxMessageBytes}) {
    const Bytes message = drawn_message(random, size);
    const std::vector<Bytes> symbols = sender.cut(message, 0.02);
    std::vector<Bytes> given;
    for (int pass = 0; pass < 2; ++pass) {
      for (size_t i = symbols.size() - 1; i > 0; --i) {
        if (std::optional<Bytes> whole = receiver.add({}, symbols[i])) given.push_back(*whole);
      }
    }
    EXPECT_EQ(given, std::vector<Bytes>{message}) << size;
  }
}

TEST(Stripes, AThumbnailThatFillsAPacketOutlastsTwoLosses) {
  Random random{5};
  const Bytes message = drawn_message(random, kMaxSymbolBytes);
  const std::vector<Bytes> symbols = Sender{}.cut(message, 0.025);
  ASSERT_EQ(symbols.size(), 3);
  EXPECT_EQ(Receiver{}.add({}, symbols.back()), message);
}

TEST(Stripes, ASymbolThatWasOvertakenAsThePathsChangedDoesNotEndRepair) {
  Random random{4};
  Sender sender;
  Receiver receiver;
  const std::vector<Bytes> symbols = sender.cut(drawn_message(random, 2 * kMaxSymbolBytes), 0);
  receiver.add({}, symbols[1]);
  receiver.forget_loss();
  receiver.add({}, symbols[0]);
  EXPECT_DOUBLE_EQ(receiver.loss(), Receiver::kUsualLoss);
}

TEST(Stripes, SpoiltSymbolsDoNotKeepLaterMessagesOut) {
  Random random{3};
  Sender sender;
  Receiver receiver;
  for (int i = 0; i < 2000; ++i) {
    for (Bytes& symbol : sender.cut(drawn_message(random, 1 + random.below(5000)), 0.02)) {
      symbol[4 + random.below(4)] = static_cast<uint8_t>(random());
      symbol.resize(random.chance(0.1) ? random.below(symbol.size()) : symbol.size());
      receiver.add({}, symbol);
    }
  }
  const Bytes message = drawn_message(random, 100);
  EXPECT_EQ(receiver.add({}, sender.cut(message, 0).front()), message);
}

TEST(Stripe, AsksOnceForWhatARunOfLossesTookAndIsAnsweredOnce) {
  Sender sender;
  Receiver receiver;
  const Bytes frame(5000, 7), speech(200, 8);
  const std::vector<Bytes> symbols = sender.cut(frame, 0);
  for (size_t i = 0; i < 2; ++i) receiver.add(Instant{}, symbols[i]);
  sender.cut(speech, 0);
  receiver.add(Instant{20ms}, sender.cut(speech, 0).front());
  const std::vector<Shortfall> asked = receiver.shortfalls();
  ASSERT_EQ(asked, (std::vector<Shortfall>{{1, 0, 0}, {0, 0, 3}}));

  std::vector<Bytes> made_whole;
  for (const Shortfall& each : asked) {
    const std::vector<Bytes> more = sender.make_up(each);
    for (const Bytes& symbol : std::span{more}.subspan(1)) {
      if (const std::optional<Bytes> whole = receiver.add(Instant{50ms}, symbol))
        made_whole.push_back(*whole);
      EXPECT_TRUE(receiver.shortfalls().empty());
    }
    EXPECT_TRUE(sender.make_up(each).empty());
  }
  EXPECT_EQ(made_whole, (std::vector{speech, frame}));
}

}  // namespace
}  // namespace tidemesh::stripe
