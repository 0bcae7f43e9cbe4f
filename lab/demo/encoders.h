#pragma once

#include <opus.h>
#include <vpx/vpx_encoder.h>

#include <memory>
#include <span>

#include "base/frame.h"
#include "demo/canvas.h"

namespace tidemesh::lab {

inline constexpr int kFramesPerSecond = 30;
inline constexpr int kSamplesPerSecond = 48'000;
inline constexpr size_t kSamplesPerPacket = 960;

struct EncodedFrame {
  FrameInfo info;
  Bytes data;
};

// VP8 as the page makes it: real time, constant rate, and temporal layers that run 0 2 1 2.
class Vp8Encoder {
 public:
  Vp8Encoder(int width_px, int height_px, int frames_per_second);
  ~Vp8Encoder();
  Vp8Encoder(const Vp8Encoder&) = delete;

  // `target` must be above zero. The data is empty if the encoder skipped the picture.
  EncodedFrame encode(const Canvas& picture, Rate target, bool key);

 private:
  void set_target(Rate target);

  vpx_codec_ctx_t codec_{};
  vpx_codec_enc_cfg_t config_{};
  Bytes planes_;
  int64_t frames_ = 0;
  size_t since_key_ = 0;
};

class SpeechEncoder {
 public:
  SpeechEncoder();
  EncodedFrame encode(std::span<const int16_t, kSamplesPerPacket> samples);

 private:
  std::unique_ptr<OpusEncoder, decltype(&opus_encoder_destroy)> opus_;
};

}  // namespace tidemesh::lab
