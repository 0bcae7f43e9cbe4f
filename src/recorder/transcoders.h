#pragma once

#include "base/rate.h"
#include "media/format.h"
#include "recorder/picture.h"
#include "sound/opus_codec.h"

// From a stream's decoded pictures and sound to what a meeting carries.
namespace tidemesh::recorder {

// VP8 of at most so many lines and pictures a second. The shape is the source's, and may change.
class PictureTranscoder {
 public:
  PictureTranscoder(Rate rate, int lines, int per_second)
      : rate_(rate), lines_(lines), per_second_(per_second) {}

  void want_key_frame() { key_time_.reset(); }
  // `time` is by the source's clock. Nothing for a picture that comes too soon after the last.
  Result<std::optional<media::FeedFrame>> take(const AVFrame& picture, Duration time);

 private:
  Result<> open(Box size);

  Rate rate_;
  int lines_;
  int per_second_;
  Scaler scaler_;
  Av<AVCodecContext> encoder_;
  std::optional<Duration> last_time_;
  std::optional<Duration> key_time_;
  Duration due_{};
  Duration encoded_{};  // the encoder's own time, which never jumps
};

// Opus in packets of 20 ms, from any rate and any channels.
class SoundTranscoder {
 public:
  static constexpr Duration kPacket = 20ms;
  struct Packet {
    media::FeedFrame frame;
    double level;
  };

  Result<std::vector<Packet>> take(const AVFrame& sound, Duration time);

 private:
  Av<SwrContext> resampler_{swr_alloc()};
  sound::Encoder encoder_{{.rate = Rate::from_kbps(32)}};
  std::vector<float> samples_;
};

}  // namespace tidemesh::recorder
