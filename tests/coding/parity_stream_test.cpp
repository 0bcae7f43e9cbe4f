#include "coding/parity_stream.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace tidemesh::parity_stream {
namespace {

Bytes drawn_frame(Random& random, size_t most) {
  Bytes frame(random() % (most + 1));
  for (uint8_t& byte : frame) byte = static_cast<uint8_t>(random());
  return frame;
}

// Returns the share that came. None comes wrong, out of order, or over two packets late.
double share_through(uint32_t count, const auto& is_lost) {
  Random random{1};
  Sender sender;
  Receiver receiver;
  std::vector<Bytes> sent;
  uint32_t next = 0;
  double came = 0;
  for (uint32_t number = 0; number < count; ++number) {
    const Bytes packet = sender.pack(sent.emplace_back(drawn_frame(random, number % 7 == 0 ? 2 : 300)));
    if (is_lost(number)) continue;
    for (const Receiver::Frame& frame : receiver.unpack(packet)) {
      EXPECT_EQ(frame.bytes, sent.at(frame.number));
      EXPECT_GE(frame.number, std::exchange(next, frame.number + 1));
      EXPECT_LE(number, frame.number + kRepairSpan);
      ++came;
    }
    EXPECT_THAT(receiver.unpack(packet), testing::IsEmpty());
  }
  return came / count;
}

TEST(ParityStream, RepairsTheLossOfEveryThirdPacket) {
  EXPECT_EQ(share_through(300, [](uint32_t number) { return number % 3 == 0; }), 1);
}

TEST(ParityStream, GoesOnAfterAnOutage) {
  EXPECT_EQ(share_through(200, [](uint32_t number) { return number >= 50 && number < 150; }), 0.5);
}

TEST(ParityStream, MakesNothingUpFromPacketsWithoutParity) {
  for (const uint8_t bare : {uint8_t{2}, uint8_t{3}}) {
    Sender sender;
    Receiver receiver;
    std::vector<uint32_t> came;
    for (uint8_t number = 0; number < 5; ++number) {
      const Bytes packet = sender.pack(Bytes(number == 1 ? 20 : 40), number != bare);
      if (number == 1) continue;
      for (const Receiver::Frame& frame : receiver.unpack(packet)) came.push_back(frame.number);
    }
    EXPECT_THAT(came, testing::ElementsAre(0, 2, 3, 4));
  }
}

TEST(ParityStream, OwesParityForTwoPacketsAfterTheLastFrame) {
  Sender sender;
  EXPECT_FALSE(sender.owes_parity());
  sender.pack(Bytes{1, 2, 3});
  sender.pack({});
  EXPECT_TRUE(sender.owes_parity());
  sender.pack({});
  EXPECT_FALSE(sender.owes_parity());
}

TEST(ParityStream, LosesOneFrameInEightHundredWhereTheLineLosesOneInFifty) {
  Random random{2};
  Sender sender;
  Receiver receiver;
  size_t came = 0;
  for (int number = 0; number < 100'000; ++number) {
    const Bytes packet = sender.pack(Bytes(8));
    if (!random.chance(0.02)) came += receiver.unpack(packet).size();
  }
  EXPECT_NEAR(static_cast<double>(came), 100'000 - 120, 40);  // with any of three neighbours
}

TEST(ParityStream, GivesNoOverlongFrameWhateverItIsFed) {
  Random random{3};
  Receiver receiver;
  for (uint64_t number = 0; number < 20'000; number += 1 + random() % 2) {
    Bytes packet;
    Writer out{packet};
    out.varint(number);
    out.bytes(drawn_frame(random, number % 2 == 0 ? 200 : 1500));
    for (const Receiver::Frame& frame : receiver.unpack(packet))
      EXPECT_LE(frame.bytes.size(), 2 * kMostFrameBytes);
  }
}

}  // namespace
}  // namespace tidemesh::parity_stream
