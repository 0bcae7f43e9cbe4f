#include "sound/opus_codec.h"

#include <opus.h>

#include <algorithm>
#include <cmath>

#include "base/check.h"

// libopus keeps a codec's state in one block without pointers into itself, and allows it to be copied.
namespace tidemesh::sound {
namespace {

constexpr int kLongestPacketMs = 120;
constexpr double kMostOverRate = 1.25;

template <typename State>
State* as(Bytes& block) {
  return reinterpret_cast<State*>(block.data());
}

}  // namespace

Decoder::Decoder(int sample_rate)
    : state_(static_cast<size_t>(opus_decoder_get_size(1))),
      samples_(static_cast<size_t>(sample_rate / 1000) * kLongestPacketMs) {
  TM_CHECK(opus_decoder_init(as<OpusDecoder>(state_), sample_rate, 1) == OPUS_OK);
}

std::span<const float> Decoder::decode(ByteView packet) {
  if (packet.empty()) return {};  // libopus would make something up
  const int count = opus_decode_float(as<OpusDecoder>(state_), packet.data(), static_cast<int>(packet.size()),
                                      samples_.data(), static_cast<int>(samples_.size()), 0);
  const std::span sound = std::span{samples_}.first(static_cast<size_t>(std::max(count, 0)));
  std::ranges::replace_if(
      sound, [](float sample) { return !std::isfinite(sample); }, 0.f);
  return sound;
}

Encoder::Encoder(const Settings& settings)
    : settings_(settings), state_(static_cast<size_t>(opus_encoder_get_size(1))) {
  auto* state = as<OpusEncoder>(state_);
  TM_CHECK(opus_encoder_init(state, settings.sample_rate, 1, OPUS_APPLICATION_VOIP) == OPUS_OK);
  opus_encoder_ctl(state, OPUS_SET_BITRATE_REQUEST, static_cast<opus_int32>(settings.rate.kbps() * 1000));
  opus_encoder_ctl(state, OPUS_SET_COMPLEXITY_REQUEST, settings.complexity);
}

Bytes Encoder::encode(std::span<const float> samples) {
  const Duration length = from_seconds(static_cast<double>(samples.size()) / settings_.sample_rate);
  Bytes packet(static_cast<size_t>(settings_.rate.bytes_in(length) * kMostOverRate));
  const int size =
      opus_encode_float(as<OpusEncoder>(state_), samples.data(), static_cast<int>(samples.size()),
                        packet.data(), static_cast<int>(packet.size()));
  TM_CHECK(size > 0);
  packet.resize(static_cast<size_t>(size));
  return packet;
}

}  // namespace tidemesh::sound
