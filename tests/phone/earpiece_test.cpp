#include "phone/earpiece.h"

#include <gtest/gtest.h>

#include "phone/keypad.h"
#include "phone/mouthpiece.h"
#include "sound/tones.h"

namespace tidemesh::phone {
namespace {

constexpr std::string_view kKeys = "123456789*0#";

// Each key for so many milliseconds, at ever other places in a packet.
std::vector<float> tones_of(std::string_view keys, int length, float amplitude, LineCodec codec) {
  const int rate = sample_rate_of(codec);
  std::vector<float> all;
  for (const char key : keys) {
    const size_t place = kKeys.find(key);
    const auto count = static_cast<size_t>(length * rate / 1000);
    std::vector<float> samples =
        sound::Tone(std::array{697, 770, 852, 941}[place / 3], amplitude, rate).next(count);
    const std::vector<float> column =
        sound::Tone(std::array{1209, 1336, 1477}[place % 3], amplitude, rate).next(count);
    std::ranges::transform(samples, column, samples.begin(), std::plus{});
    all.insert(all.end(), samples.begin(), samples.end());
    all.resize(all.size() + static_cast<size_t>(203 * rate / 1000));
  }
  return all;
}

// The keys that come back on a line which echoes all that those callers send, with this gain.
std::string keys_in_echo(std::vector<std::vector<float>> callers, LineCodec from, LineCodec to, float gain) {
  std::string pressed;
  Keypad keypad{[&](char key) { pressed += key; }};
  MeetingSound meeting{to};
  LineDecoder decoder{to};
  LineEncoder echo{to};
  std::deque<LineEncoder> lines(callers.size(), LineEncoder{from});
  std::deque<Mouthpiece> mouthpieces;
  for (std::vector<float>& samples : callers) {
    samples.resize(callers[0].size());
    mouthpieces.emplace_back(from);
  }
  Instant now{100s};
  const size_t count = packet_samples(from);
  for (size_t at = 0; at + count <= callers[0].size(); at += count, now += kPacketTime) {
    for (size_t each = 0; each < callers.size(); ++each) {
      mouthpieces[each].add(lines[each].encode(std::span{callers[each]}.subspan(at, count)));
      const std::optional<Mouthpiece::Speech> speech = mouthpieces[each].take(false);
      if (!speech) continue;
      PlayFrame frame{};
      frame.source = PeerId{{static_cast<uint8_t>(each + 1)}};
      frame.sent_at = now;
      frame.data = speech->packet;
      meeting.add(frame, now + 140ms);
    }
    meeting.advance({});
    std::vector<float> heard = decoder.decode(meeting.packet_for({}));
    for (float& sample : heard) sample *= gain;
    keypad.take_sound(now, to, echo.encode(heard));
  }
  return pressed;
}

TEST(AnEchoingLine, GivesBackNoKeyOfAnotherCaller) {
  for (const LineCodec from : {LineCodec::pcmu, LineCodec::opus}) {
    for (const LineCodec to : {LineCodec::pcma, LineCodec::opus}) {
      for (const auto& [length, gain] : {std::pair{40, 1.F}, {60, 0.5F}, {160, 0.25F}, {400, 0.1F}}) {
        EXPECT_EQ(keys_in_echo({tones_of(kKeys, length, 0.2F, from)}, from, to, gain), "")
            << static_cast<int>(from) << " " << static_cast<int>(to) << " " << length;
      }
    }
  }
}

TEST(AnEchoingLine, NorOfSeveralWhoPressAtOnce) {
  const LineCodec codec = LineCodec::pcmu;
  EXPECT_EQ(keys_in_echo({tones_of(kKeys, 160, 0.2F, codec), tones_of("*71*72*6*9*71", 110, 0.08F, codec)},
                         codec, codec, 0.5F),
            "");
}

TEST(AToneFilter, LeavesSpeechAlone) {
  std::map<int, std::pair<int, int>> changed_and_all;
  const Prompts prompts = speak_prompts({"en", "es"}).value();
  for (const auto& [name, speech] : prompts) {
    ToneFilter filter{name.second};
    const ptrdiff_t count = name.second / 50;
    auto& [changed, all] = changed_and_all[name.second];
    for (auto at = speech.begin(); speech.end() - at >= count; at += count, ++all) {
      const std::vector<float> part{at, at + count};
      changed += filter.filter({part, {{PeerId{}, part}}}).all != part;
    }
  }
  for (const auto& [rate, packets] : changed_and_all) {
    EXPECT_GT(packets.second, 1000) << rate;
    EXPECT_LE(packets.first, packets.second / 1000) << rate;
  }
}

}  // namespace
}  // namespace tidemesh::phone
