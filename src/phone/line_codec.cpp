#include "phone/line_codec.h"

#include <algorithm>

#include "phone/libre.h"

namespace tidemesh::phone {
namespace {

constexpr float kFullScale = INT16_MAX;

}  // namespace

std::vector<int16_t> expand_g711(LineCodec codec, ByteView packet) {
  std::vector<int16_t> samples(packet.size());
  std::ranges::transform(packet, samples.begin(), codec == LineCodec::pcmu ? g711_ulaw2pcm : g711_alaw2pcm);
  return samples;
}

LineEncoder::LineEncoder(LineCodec codec) : codec_(codec) {
  if (codec == LineCodec::opus) opus_.emplace(sound::Encoder::Settings{kWideband});
}

Bytes LineEncoder::encode(std::span<const float> samples) {
  if (opus_) return opus_->encode(samples);
  Bytes packet(samples.size());
  std::ranges::transform(samples, packet.begin(), [this](float sample) {
    const auto whole = static_cast<int16_t>(std::clamp(sample, -1.f, 1.f) * kFullScale);
    return codec_ == LineCodec::pcmu ? g711_pcm2ulaw(whole) : g711_pcm2alaw(whole);
  });
  return packet;
}

LineDecoder::LineDecoder(LineCodec codec) : codec_(codec) {
  if (codec == LineCodec::opus) opus_.emplace(kWideband);
}

std::vector<float> LineDecoder::decode(ByteView packet) {
  if (opus_) {
    const std::span<const float> samples = opus_->decode(packet);
    return {samples.begin(), samples.end()};
  }
  std::vector<float> samples(packet.size());
  std::ranges::transform(expand_g711(codec_, packet), samples.begin(),
                         [](int16_t sample) { return static_cast<float>(sample) / kFullScale; });
  return samples;
}

}  // namespace tidemesh::phone
