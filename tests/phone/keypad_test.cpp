#include "phone/keypad.h"

#include <gmock/gmock.h>

#include "sound/tones.h"

namespace tidemesh::phone {
namespace {

constexpr int kEvent = 1;
constexpr int kInfo = 2;
constexpr int kTone = 4;

class Keys : public testing::Test {
 protected:
  void send_sound(const std::vector<float>& samples) {
    keypad->take_sound(now, codec, encoder.encode(samples));
    now += kPacketTime;
  }
  void send_event(char key, uint32_t timestamp, int duration, bool ends = false) {
    const auto code = static_cast<uint8_t>(std::string_view{"0123456789*#"}.find(key));
    keypad->take_event(now, timestamp,
                       Bytes{code, static_cast<uint8_t>(ends ? 0x8a : 0x0a),
                             static_cast<uint8_t>(duration >> 8), static_cast<uint8_t>(duration)});
  }
  void press(char key, int ways, int packets) {
    const size_t place = std::string_view{"123456789*0#"}.find(key);
    sound::Tone row(std::array{697, 770, 852, 941}[place / 3], 0.2F, sample_rate_of(codec));
    sound::Tone column(std::array{1209, 1336, 1477}[place % 3], 0.2F, sample_rate_of(codec));
    const auto timestamp = static_cast<uint32_t>(now.time_since_epoch() / 125us);
    const std::vector<float> silence(packet_samples(codec));
    for (int packet = 1; packet <= packets; ++packet) {
      if ((ways & kEvent) != 0) send_event(key, timestamp, 160 * packet, packet == packets);
      std::vector<float> tone = row.next(silence.size());
      std::ranges::transform(tone, column.next(tone.size()), tone.begin(), std::plus{});
      if (packet != lost_packet) send_sound((ways & kTone) != 0 ? tone : silence);
    }
    if ((ways & kInfo) != 0) keypad->take_info(now, key);
    for (int packet = 0; packet < 3; ++packet) send_sound(silence);
  }
  void begin() {
    pressed.clear();
    encoder = LineEncoder{codec};
    keypad = std::make_unique<Keypad>([this](char key) { pressed += key; });
  }
  Keys() { begin(); }

  Instant now{10s};
  LineCodec codec = LineCodec::pcmu;
  LineEncoder encoder{codec};
  int lost_packet = 0;
  std::string pressed;
  std::unique_ptr<Keypad> keypad;
};

TEST_F(Keys, CountOnceInEveryFormTogetherOrApart) {
  for (const LineCodec each : {LineCodec::pcmu, LineCodec::pcma, LineCodec::opus}) {
    codec = each;
    for (int ways = 1; ways <= (kEvent | kInfo | kTone); ++ways) {
      for (const int packets : {5, 150}) {
        begin();
        for (const char key : std::string_view{"1112*77#0"}) press(key, ways, packets);
        EXPECT_EQ(pressed, "1112*77#0") << static_cast<int>(codec) << " " << ways << " " << packets;
      }
    }
  }
}

TEST_F(Keys, CountOnceIfOneFormLagsByManyKeys) {
  for (const char key : std::string_view{"*77"}) press(key, kEvent, 5);
  for (const char key : std::string_view{"*77"}) keypad->take_info(now, key);
  press('2', kEvent, 5);
  keypad->take_info(now + 3500ms, '2');
  EXPECT_EQ(pressed, "*772");
}

TEST_F(Keys, CountThoughTheirFormChanges) {
  for (const int way : {kTone, kInfo, kEvent, kInfo}) {
    press('5', way, 5);
    now += 2s;
  }
  keypad->note_new_offer();
  press('5', kTone, 5);
  EXPECT_EQ(pressed, "55555");
}

TEST_F(Keys, CountOnceIfAPacketOfTheirToneIsLost) {
  for (lost_packet = 4; lost_packet < 12; ++lost_packet) press('8', kTone, 15);
  EXPECT_EQ(pressed, "88888888");
}

TEST_F(Keys, CountOnceIfHeldForLongerThanAnEventLasts) {
  send_event('6', 1000, 960);
  send_event('6', 1000, 0xffff);
  send_event('6', 1000 + 0xffff, 960, true);
  EXPECT_EQ(pressed, "6");
  send_event('6', 9000 + 0xffff, 960);
  EXPECT_EQ(pressed, "66");
}

TEST(KeyInInfo, IsReadAsExchangesWriteIt) {
  for (const char* body :
       {"Signal=5\r\nDuration=160\r\n", "Duration = 1\nsignal = 5", "5", " 5\r\n", "Signal=\t05"})
    EXPECT_EQ(key_in_info(body), '5') << body;
  for (const char* body : {"Signal=*", "Signal= 10", "10", "*"}) EXPECT_EQ(key_in_info(body), '*') << body;
  for (const char* body : {"", "Duration=5", "Signal=16", "Signal=", "Signal=4294967301", "Signal=5x"})
    EXPECT_EQ(key_in_info(body), std::nullopt) << body;
}

}  // namespace
}  // namespace tidemesh::phone
