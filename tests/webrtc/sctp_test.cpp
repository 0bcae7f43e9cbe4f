#include "webrtc/sctp.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tidemesh::webrtc {
namespace {

// Two ends, 15 ms apart.
class Wire {
 public:
  explicit Wire(double loss) : loss_(loss) {
    while (!host.is_open() || !guest.is_open()) {
      guest.connect();
      run_for(100ms);
    }
  }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end; now += 1ms) {
      while (!flying_.empty() && flying_.begin()->first <= now) {
        const auto [to, packet] = flying_.extract(flying_.begin()).mapped();
        to->handle_packet(now, packet);
      }
      for (const auto& [from, to] : {std::pair{&host, &guest}, {&guest, &host}}) {
        for (Bytes packet; !(packet = from->poll_packet(now)).empty();) {
          ASSERT_LE(packet.size(), kMaxPacketBytes);
          if (from == &host) sent_bytes += packet.size();
          if (!cut && !random_.chance(loss_))
            flying_.emplace(now + from_ms(random_.between(15, 17)), std::pair{to, packet});
        }
      }
      while (std::optional<Message> message = guest.poll_message()) came.emplace_back(now, message->bytes);
    }
  }

  Instant now{1000s};
  Sctp host{0xfffffff0};  // its numbers soon wrap
  Sctp guest{7};
  bool cut = false;
  size_t sent_bytes = 0;
  std::vector<std::pair<Instant, Bytes>> came;

 private:
  double loss_;
  Random random_{1};
  std::multimap<Instant, std::pair<Sctp*, Bytes>> flying_;
};

Bytes numbered(uint32_t number, size_t size) {
  Bytes bytes;
  Writer{bytes}.u32(number);
  while (bytes.size() < size) bytes.push_back(static_cast<uint8_t>(number + bytes.size()));
  return bytes;
}

TEST(Sctp, CarriesSixteenMegabitsInTimeAtTwoPercentLoss) {
  Wire wire{0.02};
  const auto size_of = [](uint32_t number) -> size_t { return number % 100 == 0 ? 20'000 : 1800; };
  constexpr Duration kLeft = 80ms;
  constexpr uint32_t kFrames = 10'000;
  const Instant start = wire.now;
  size_t offered = 0;
  for (uint32_t number = 0; number < kFrames; ++number, wire.run_for(1ms)) {
    wire.host.send({1, numbered(number, size_of(number)), wire.now + kLeft});
    offered += size_of(number);
  }
  wire.run_for(1s);

  std::set<uint32_t> seen;
  size_t in_time = 0;
  for (const auto& [at, bytes] : wire.came) {
    const uint32_t number = Reader{bytes}.u32();
    ASSERT_EQ(bytes, numbered(number, size_of(number)));
    ASSERT_TRUE(seen.insert(number).second);
    in_time += at <= start + 1ms * number + kLeft;
  }
  EXPECT_GE(in_time, kFrames * 0.995);
  EXPECT_LE(wire.sent_bytes, offered * 1.08);
  EXPECT_EQ(wire.host.next_wake(), kNever);
}

TEST(Sctp, ALoneFrameThatIsLostIsSentAgain) {
  Wire wire{0};
  wire.host.send({1, numbered(0, 100), wire.now + 150ms});
  wire.run_for(1s);
  wire.cut = true;
  wire.host.send({1, numbered(1, 100), wire.now + 150ms});
  wire.run_for(5ms);
  wire.cut = false;
  wire.run_for(145ms);
  EXPECT_EQ(wire.came.size(), 2u);
}

TEST(Sctp, OnASparseLineALostFrameIsSentAgainBeforeTheNextIsAcknowledged) {
  Wire wire{0};
  constexpr uint32_t kLost = 50;
  Instant lost_at;
  for (uint32_t number = 0; number < 2 * kLost; ++number) {
    wire.cut = number == kLost;
    if (wire.cut) lost_at = wire.now;
    wire.host.send({1, numbered(number, 800), wire.now + 150ms});
    wire.run_for(1ms);
    wire.cut = false;
    wire.run_for(32ms);
  }
  const auto lost = std::ranges::find(wire.came, numbered(kLost, 800), &std::pair<Instant, Bytes>::second);
  ASSERT_NE(lost, wire.came.end());
  EXPECT_LT(lost->first, lost_at + 70ms);
  EXPECT_LT(wire.sent_bytes, 2 * kLost * 850);
}

TEST(Sctp, ReliableMessagesComeInOrderAmongFramesThatAreGivenUp) {
  Wire wire{0.25};
  constexpr uint32_t kMessages = 500;
  for (uint32_t number = 0; number < kMessages; ++number, wire.run_for(10ms)) {
    wire.cut = number > 200 && number < 300;
    wire.host.send({0, numbered(number, 3000)});
    wire.host.send({1, numbered(number, 2000), wire.now + 40ms});
  }
  wire.run_for(20s);
  uint32_t next = 0;
  for (const auto& [at, bytes] : wire.came)
    ASSERT_EQ(bytes, bytes.size() == 3000 ? numbered(next++, 3000) : numbered(Reader{bytes}.u32(), 2000));
  EXPECT_EQ(next, kMessages);
  EXPECT_EQ(wire.host.reliable_bytes(), 0u);
}

TEST(Sctp, OnAThinLineReliableMessagesComeInOrderAmongFramesThatAreSentOnce) {
  Wire wire{0.2};
  wire.host.limit_to(Rate::from_kbps(32));
  for (uint32_t number = 0; number < 1000; ++number, wire.run_for(120ms)) {
    if (number % 10 == 0) wire.host.send({0, numbered(number / 10, 200)});
    wire.host.send({1, numbered(number, 100), wire.now + 1s});
  }
  wire.run_for(20s);
  uint32_t reliable = 0, frames = 0;
  for (const auto& [at, bytes] : wire.came) {
    if (bytes.size() == 100) ++frames;
    if (bytes.size() != 100) {
      ASSERT_EQ(bytes, numbered(reliable++, 200));
    }
  }
  EXPECT_EQ(reliable, 100U);
  EXPECT_NEAR(frames, 800, 40);
}

// Loses the packets that the test says, and shows what the other end makes of that.
class AGap : public testing::Test {
 protected:
  void send(Sctp& from, Sctp& to, Instant expires, bool is_lost) {
    from.send({1, Bytes(100), expires});
    const Bytes packet = from.poll_packet(wire.now += 1ms);
    if (!is_lost) to.handle_packet(wire.now, packet);
    while (std::optional<Message> message = to.poll_message()) came.push_back(message->came_as);
  }

  // In its next acknowledgement.
  static uint16_t gaps_of(Sctp& end) {
    const Bytes packet = end.poll_packet(Instant{1001s});
    Reader in{ByteView{packet}.subspan(kPacketHeaderBytes + 12)};
    return read16(in);
  }

  Wire wire{0};
  const Instant later = wire.now + 10s;
  std::vector<Tsn> came;
};

TEST_F(AGap, IsClosedByTheNextFrameOnAThinLine) {
  wire.host.limit_to(Rate::from_kbps(32));
  for (const bool is_lost : {false, true, false}) send(wire.host, wire.guest, later, is_lost);
  EXPECT_EQ(came.size(), 2U);
  EXPECT_EQ(gaps_of(wire.guest), 0);
}

TEST_F(AGap, IsExcusedIfAllThatIsMissingIsKnownToBeFrames) {
  for (const bool is_lost : {false, true, false}) send(wire.guest, wire.host, later, is_lost);
  wire.host.excuse(came.at(0), came.at(1), 1);
  EXPECT_EQ(gaps_of(wire.host), 0);
}

TEST_F(AGap, IsNotExcusedIfAnythingElseIsMissing) {
  send(wire.guest, wire.host, later, false);
  send(wire.guest, wire.host, kNever, true);
  for (const bool is_lost : {true, false}) send(wire.guest, wire.host, later, is_lost);
  wire.host.excuse(came.at(0), came.at(1), 1);
  EXPECT_EQ(gaps_of(wire.host), 1);
}

TEST(Sctp, SoonStopsTakingOvertakingForLoss) {
  Wire wire{0};
  for (uint32_t number = 0; number < 600; ++number, wire.run_for(33ms)) {
    for (int piece = 0; piece < 6; ++piece) wire.host.send({1, numbered(number, 1000), wire.now + 150ms});
  }
  const LineReport report = wire.host.take_report();
  EXPECT_LT(report.lost_bytes, report.delivered_bytes / 200);
}

TEST(Sctp, CountsWhatExpiresUnsentAsLostOnlyIfItsPathHeldItBack) {
  for (const bool is_held_back : {false, true}) {
    Wire wire{0};
    wire.host.send({1, numbered(0, 1000), wire.now + 100ms});
    if (is_held_back) wire.host.hold_back();
    wire.now += 200ms;
    wire.run_for(100ms);
    EXPECT_EQ(wire.host.take_report().lost_bytes, is_held_back ? 1000 : 0);
  }
}

TEST(Sctp, ThatForgivesLossesIsSentNothingAgainAndStillTakesWhatWasOvertaken) {
  Wire wire{0.1};
  wire.guest.forgive_losses();
  constexpr uint32_t kMessages = 2000;
  for (uint32_t number = 0; number < kMessages; ++number, wire.run_for(1ms))
    wire.host.send({1, numbered(number, 1000), wire.now + 1s});
  wire.run_for(1s);
  EXPECT_EQ(wire.host.take_report().lost_bytes, 0U);
  EXPECT_NEAR(static_cast<double>(wire.came.size()), 0.9 * kMessages, 0.02 * kMessages);
}

}  // namespace
}  // namespace tidemesh::webrtc
