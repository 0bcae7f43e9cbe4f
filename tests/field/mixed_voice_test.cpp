#include "field/mixed_voice.h"

#include <gmock/gmock.h>

#include "base/playback.h"
#include "base/random.h"
#include "field/room_voices.h"
#include "sound/tones.h"

namespace tidemesh::field {
namespace {

using sound::kFullRate;

const PeerId kAda{{1}}, kBo{{2}};
constexpr Instant kStart{1000s};

class AMix : public testing::Test {
 protected:
  // Five seconds of it, whose packets overtake each other on the way.
  void speak(const PeerId& who, sound::Tone tone, Duration length, Duration lead) {
    sound::Encoder encoder{{}};
    const StreamId stream = stream_of(RunTag{who.key[0]}, Track::speech);
    for (FrameNumber number = 0; number < 5s / length; ++number) {
      const Instant sent_at = kStart + number * length;
      coming.emplace(sent_at + 1ms * (random() % 120),
                     PlayFrame{who,
                               stream,
                               number,
                               {.codec = Codec::opus, .capture_lead = lead},
                               sent_at,
                               kNever,
                               encoder.encode(tone.next(length * kFullRate / 1s))});
    }
  }

  std::vector<Bytes> frames_for(const PeerId& listener) {
    MixedVoice voice{kStart, 150ms};
    std::vector<Bytes> frames;
    while (voice.next_due() < kStart + 6s) {
      while (!coming.empty() && coming.begin()->first <= voice.next_due())
        voice.add(coming.extract(coming.begin()).mapped());
      voice.advance({&listener, 1});
      if (Bytes frame = voice.frame_for(listener); !frame.empty()) frames.push_back(std::move(frame));
    }
    return frames;
  }

  void expect_only(const PeerId& speaker, const sound::Tone& heard, const PeerId& listener,
                   const sound::Tone& own) {
    const std::vector<Bytes> frames = frames_for(listener);
    ASSERT_NEAR(static_cast<double>(frames.size()), 42.5, 1);
    sound::Decoder decoder;
    for (size_t at = 0; at < frames.size(); ++at) {
      Reader in{frames[at]};
      in.varint();
      ASSERT_EQ(in.u8(), 1);
      EXPECT_EQ(ShortId{in.u32()}, short_id(speaker));
      const std::span<const float> samples = decoder.decode(in.rest());
      if (at < 2 || at + 2 >= frames.size()) continue;
      EXPECT_NEAR(heard.within(samples), 0.2, 0.05) << at;
      EXPECT_LT(own.within(samples), 0.01) << at;
    }
  }

  const sound::Tone low{330, 0.2F, kFullRate}, high{710, 0.2F, kFullRate};
  Random random{1};
  std::multimap<Instant, PlayFrame> coming;
};

TEST_F(AMix, IsMadeForEachRoomOfItsOwnSpeech) {
  const AudienceId room = audience_from(1, 1);
  const PeerId inside{{3}}, outside{{4}};
  speak(kAda, low, 20ms, {});
  RoomVoices voices{kStart, 150ms};
  size_t heard_inside = 0;
  while (voices.next_due() < kStart + 6s) {
    std::vector<PlayFrame> speech;
    while (!coming.empty() && coming.begin()->first <= voices.next_due())
      speech.emplace_back(coming.extract(coming.begin()).mapped()).audience = room;
    voices.advance(speech, {{room, {inside}}, {AudienceId::main_room, {outside}}});
    heard_inside += voices.frame_for(inside, room).empty() ? 0 : 1;
    EXPECT_THAT(voices.frame_for(outside, AudienceId::main_room), testing::IsEmpty());
  }
  EXPECT_GE(heard_inside, 42);
}

TEST_F(AMix, HasTheOthersWithoutAGapAndNotItsListener) {
  speak(kAda, low, 20ms, 30ms);
  speak(kBo, high, kFrameLength, 750ms);
  expect_only(kAda, low, kBo, high);
}

TEST_F(AMix, HasAnotherFieldLinesSpeechToo) {
  speak(kAda, low, 20ms, 30ms);
  speak(kBo, high, kFrameLength, 750ms);
  expect_only(kBo, high, kAda, low);
}

TEST_F(AMix, IsNotSentToTheOnlyOneWhoSpeaks) {
  speak(kBo, high, kFrameLength, 750ms);
  EXPECT_THAT(frames_for(kBo), testing::IsEmpty());
}

}  // namespace
}  // namespace tidemesh::field
