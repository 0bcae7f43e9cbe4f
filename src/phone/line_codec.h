#pragma once

#include <optional>

#include "sound/opus_codec.h"

namespace tidemesh::phone {

enum class LineCodec : uint8_t { pcmu, pcma, opus };

inline constexpr Duration kPacketTime = 20ms;
inline constexpr int kNarrowband = 8'000;
inline constexpr int kWideband = 16'000;

constexpr int sample_rate_of(LineCodec codec) { return codec == LineCodec::opus ? kWideband : kNarrowband; }
constexpr size_t packet_samples(LineCodec codec) {
  return static_cast<size_t>(sample_rate_of(codec) * kPacketTime / 1s);
}

std::vector<int16_t> expand_g711(LineCodec codec, ByteView packet);

class LineEncoder {
 public:
  explicit LineEncoder(LineCodec codec);
  Bytes encode(std::span<const float> samples);

 private:
  LineCodec codec_;
  std::optional<sound::Encoder> opus_;
};

class LineDecoder {
 public:
  explicit LineDecoder(LineCodec codec);
  std::vector<float> decode(ByteView packet);

 private:
  LineCodec codec_;
  std::optional<sound::Decoder> opus_;
};

}  // namespace tidemesh::phone
