#include <gmock/gmock.h>

#include "sound/mix_minus.h"
#include "sound/tones.h"

namespace tidemesh::sound {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr int kRate = 16'000;
constexpr size_t kPacket = kRate / 50;
const PeerId kAda{{1}}, kBo{{2}}, kCy{{3}}, kDi{{4}};

class Conference : public testing::Test {
 protected:
  // Returns what Ada, Bo and Cy hear meanwhile.
  std::map<PeerId, std::vector<float>> talk(const std::vector<PeerId>& speakers, int packets) {
    std::map<PeerId, std::vector<float>> heard;
    for (; packets > 0; --packets) {
      for (const PeerId& id : speakers) {
        Encoder& microphone = microphones.try_emplace(id, Encoder::Settings{kRate}).first->second;
        mixer.add(id, mixer.taken(), microphone.encode(tones.at(id).next(kPacket)),
                  mixer.time_of(mixer.taken()));
      }
      outputs.encode(mixer.take(kPacket), [](const PeerId& id) { return id != kDi; });
      for (const PeerId& id : {kAda, kBo, kCy}) {
        std::ranges::copy(ears.try_emplace(id, kRate).first->second.decode(outputs.packet_for(id)),
                          std::back_inserter(heard[id]));
      }
    }
    return heard;
  }

  Mixer mixer{kRate};
  MixMinus<Encoder> outputs{Encoder{{kRate}}, kRate};
  std::map<PeerId, Tone> tones{
      {kAda, {400, 0.2f, kRate}}, {kBo, {700, 0.2f, kRate}}, {kDi, {1000, 0.2f, kRate}}};
  std::map<PeerId, Encoder> microphones;
  std::map<PeerId, Decoder> ears;
};

TEST_F(Conference, EachHearsAllButThemselves) {
  auto heard = talk({kAda, kBo}, 50);
  for (const PeerId& listener : {kAda, kBo, kCy}) {
    for (const PeerId& speaker : {kAda, kBo})
      EXPECT_NEAR(tones.at(speaker).within(heard[listener]), speaker == listener ? 0 : 0.2, 0.04);
  }
  EXPECT_THAT(mixer.speakers(), ElementsAre(kAda, kBo));
}

TEST_F(Conference, OnlyAListenerWhoSpeaksHasAnEncoderOfTheirOwn) {
  talk({kDi}, 10);
  EXPECT_EQ(outputs.encoders(), 1u);
  talk({kDi, kAda}, 10);
  EXPECT_EQ(outputs.encoders(), 2u);
  talk({kDi}, 60);
  EXPECT_EQ(outputs.encoders(), 1u);
}

TEST_F(Conference, ChangingEncodersLeavesNoGap) {
  talk({kDi}, 20);
  for (const std::vector<float>& heard : {talk({kDi, kAda}, 20)[kAda], talk({kDi}, 80)[kAda]}) {
    for (size_t at = 0; at < heard.size(); at += kPacket)
      EXPECT_NEAR(tones.at(kDi).within(std::span{heard}.subspan(at, kPacket)), 0.2, 0.1) << at;
  }
}

TEST(Mixer, PutsSoundInItsPlaceAndLateSoundAtOnce) {
  Mixer mixer{kRate};
  const std::vector<float> sound(kPacket, 0.25f);
  mixer.add_samples(kAda, kPacket, sound, 0s);
  EXPECT_THAT(mixer.take(kPacket).all, Each(0));
  mixer.add_samples(kBo, 0, sound, 0s);
  const Mix mix = mixer.take(kPacket);
  EXPECT_THAT(mix.all, Each(0.5f));
  EXPECT_THAT(mix.without(kBo), Each(0.25f));
}

TEST(Mixer, ADamagedPacketIsSilence) {
  Mixer mixer{kRate};
  mixer.add(kAda, 0, Bytes{0xff, 0xff}, 0s);
  mixer.add(kBo, 0, {}, 0s);
  EXPECT_THAT(mixer.take(kPacket).all, Each(0));
}

TEST(Limiter, KeepsBelowFullScaleAndLeavesQuietSoundAlone) {
  EXPECT_THAT(Limiter{kRate}.limit({0.1f, -0.5f}), ElementsAre(0.1f, -0.5f));
  EXPECT_THAT(Limiter{kRate}.limit({3, -9, 2}), Each(testing::FloatNear(0, 0.71f)));
}

}  // namespace
}  // namespace tidemesh::sound
