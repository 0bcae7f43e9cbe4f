#include "demo/encoders.h"

#include <vpx/vp8cx.h>

#include <array>

#include "base/check.h"
#include "scenario/cast.h"

namespace tidemesh::lab {
namespace {

struct Step {
  uint8_t layer;
  uint16_t refers_back;
  vpx_enc_frame_flags_t flags;
};

// The base layer lives in VP8's "last" buffer and the middle layer in its "golden" one.
constexpr int kOnlyLast = VP8_EFLAG_NO_REF_GF | VP8_EFLAG_NO_REF_ARF | VP8_EFLAG_NO_UPD_ARF;
constexpr int kSparesBase = VP8_EFLAG_NO_UPD_LAST | VP8_EFLAG_NO_UPD_ENTROPY;
constexpr std::array<Step, 4> kPattern{{
    {0, 4, kOnlyLast | VP8_EFLAG_NO_UPD_GF},
    {2, 1, kOnlyLast | kSparesBase | VP8_EFLAG_NO_UPD_GF},
    {1, 2, kOnlyLast | kSparesBase},
    {2, 1, VP8_EFLAG_NO_REF_ARF | VP8_EFLAG_NO_UPD_ARF | kSparesBase | VP8_EFLAG_NO_UPD_GF},
}};
constexpr int kSpeed = -8;                     // a fixed speed, halfway to the fastest
constexpr unsigned kMaxKeyFramePercent = 450;  // of an average frame

}  // namespace

Vp8Encoder::Vp8Encoder(int width_px, int height_px, int frames_per_second) {
  TM_CHECK(vpx_codec_enc_config_default(vpx_codec_vp8_cx(), &config_, 0) == VPX_CODEC_OK);
  config_.g_w = width_px;
  config_.g_h = height_px;
  config_.g_timebase = {1, frames_per_second};
  config_.g_error_resilient = VPX_ERROR_RESILIENT_DEFAULT;
  config_.rc_end_usage = VPX_CBR;
  config_.rc_min_quantizer = 2;
  config_.rc_max_quantizer = 28;
  config_.rc_buf_initial_sz = config_.rc_buf_optimal_sz = 300;
  config_.rc_buf_sz = 500;
  config_.kf_mode = VPX_KF_DISABLED;
  TM_CHECK(vpx_codec_enc_init(&codec_, vpx_codec_vp8_cx(), &config_, 0) == VPX_CODEC_OK);
  vpx_codec_control(&codec_, VP8E_SET_CPUUSED, kSpeed);
  vpx_codec_control(&codec_, VP8E_SET_STATIC_THRESHOLD, 1);
  vpx_codec_control(&codec_, VP8E_SET_MAX_INTRA_BITRATE_PCT, kMaxKeyFramePercent);
}

Vp8Encoder::~Vp8Encoder() { vpx_codec_destroy(&codec_); }

EncodedFrame Vp8Encoder::encode(const Canvas& picture, Rate target, bool key) {
  set_target(target);
  picture.to_i420(planes_);
  vpx_image_t image;
  vpx_img_wrap(&image, VPX_IMG_FMT_I420, config_.g_w, config_.g_h, 1, planes_.data());
  const Step step = kPattern[key ? 0 : since_key_ % kPattern.size()];
  const vpx_enc_frame_flags_t flags = key ? VPX_EFLAG_FORCE_KF : step.flags;
  TM_CHECK(vpx_codec_encode(&codec_, &image, frames_++, 1, flags, VPX_DL_REALTIME) == VPX_CODEC_OK);

  vpx_codec_iter_t position = nullptr;
  const vpx_codec_cx_pkt_t* packet = vpx_codec_get_cx_data(&codec_, &position);
  if (packet == nullptr) return {};
  const auto* bytes = static_cast<const uint8_t*>(packet->data.frame.buf);
  FrameInfo info{.layer = step.layer, .codec = Codec::vp8, .refers_back = step.refers_back};
  if (packet->data.frame.flags & VPX_FRAME_IS_KEY) info = {.key = true, .codec = Codec::vp8};
  since_key_ = info.key ? 1 : since_key_ + 1;
  return {info, {bytes, bytes + packet->data.frame.sz}};
}

void Vp8Encoder::set_target(Rate target) {
  const auto kbps = static_cast<unsigned>(target.kbps());
  if (kbps == config_.rc_target_bitrate) return;
  config_.rc_target_bitrate = kbps;
  TM_CHECK(vpx_codec_enc_config_set(&codec_, &config_) == VPX_CODEC_OK);
}

SpeechEncoder::SpeechEncoder()
    : opus_(opus_encoder_create(kSamplesPerSecond, 1, OPUS_APPLICATION_VOIP, nullptr), opus_encoder_destroy) {
  TM_CHECK(opus_ != nullptr);
  opus_encoder_ctl(opus_.get(), OPUS_SET_BITRATE(Rate::of(kSpeechFrameBytes, kSpeechInterval).kbps() * 1000));
}

EncodedFrame SpeechEncoder::encode(std::span<const int16_t, kSamplesPerPacket> samples) {
  Bytes packet(2 * kSpeechFrameBytes);
  const int size = opus_encode(opus_.get(), samples.data(), samples.size(), packet.data(), packet.size());
  TM_CHECK(size > 0);
  packet.resize(size);
  return {{.key = true, .codec = Codec::opus}, std::move(packet)};
}

}  // namespace tidemesh::lab
