#pragma once

#include <optional>

#include "base/rate.h"
#include "base/result.h"
#include "base/time.h"
#include "recorder/picture.h"

namespace tidemesh::recorder {

// Encodes pictures and sound as H.264 and AAC, for a file or a broadcast.
class Movie {
 public:
  static constexpr size_t kSamplesPerRun = 1024;
  static constexpr Duration kPictureInterval = 40ms;

  virtual ~Movie() = default;

  // Times must rise.
  Result<> add_picture(const Picture& picture, Duration at);
  Result<> add_sound(std::span<const float, kSamplesPerRun> samples);
  // What has been added should not be lost in a crash. Twice a second.
  virtual Result<> save() = 0;
  // Returns once all of it has arrived.
  Result<> finish();

 protected:
  // With no `steady` rate, the picture takes what it needs.
  Result<> open_encoders(Box size, Duration between_keys, std::optional<Rate> steady = {});
  void add_streams_to(AVFormatContext& format) const;

  // Its `time_base` is its encoder's.
  virtual Result<> write(Av<AVPacket> packet) = 0;
  virtual Result<> close() = 0;

 private:
  Result<> encode(AVCodecContext& encoder, const AVFrame* frame);

  Av<AVCodecContext> video_;
  Av<AVCodecContext> sound_;
  Duration between_keys_{};
  Duration next_key_{};
  int64_t samples_ = 0;
};

}  // namespace tidemesh::recorder
