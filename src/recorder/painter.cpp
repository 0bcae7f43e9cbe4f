#include "recorder/painter.h"

#include <algorithm>
#include <utility>

namespace tidemesh::recorder {
namespace {

// A feed sends a key frame every 2 s, so the first wait or an odd loss can cost that much.
constexpr Duration kFrozenWorthTelling = 3s;
constexpr int kPlayedForEachFrozen = 10;
constexpr Duration kLongestFrame = 1s;  // after that the camera may have been off

AVCodecID picture_codec_of(Codec codec) {
  if (codec == Codec::vp8) return AV_CODEC_ID_VP8;
  if (codec == Codec::vp9) return AV_CODEC_ID_VP9;
  return codec == Codec::h264 ? AV_CODEC_ID_H264 : AV_CODEC_ID_NONE;
}

}  // namespace

Painter::Painted Painter::paint(const std::vector<PlayFrame>& frames, const Views& wanted) {
  bool whole = true;
  // What somebody has stopped sharing must not show again when they next share.
  if (wanted[true].box) {
    ended_share_.reset();
  } else if (views_[true].box) {
    ended_share_ = screen_.share();
    screen_.clear();
    if (std::exchange(is_clip_, false)) camera_.reset();
  }
  for (const PlayFrame& frame : frames) {
    if (broken_off_) break;
    whole &= media::is_screen(frame) ? decode_screen(frame) : decode_camera(frame);
  }
  // Nor must a camera's last picture, when it is next shown.
  if (views_[false].box && !wanted[false].box && !is_clip_) camera_.reset();
  for (const bool screen : {false, true}) fit(screen, wanted[screen].box);
  if (!wanted[false].box) frozen_for_ = {};
  return {views_, !whole, std::exchange(undecodable_, false), frozen_for_ > kFrozenWorthTelling};
}

void Painter::note_camera_frame(const PlayFrame& frame, bool admitted) {
  const Duration since =
      std::clamp<Duration>(frame.sent_at - std::exchange(camera_frame_at_, frame.sent_at), 0s, kLongestFrame);
  frozen_for_ =
      std::max<Duration>(frozen_for_ + (waits_for_key_frame_ ? since : -since / kPlayedForEachFrozen), 0s);
  if (admitted || frame.info.layer == 0) waits_for_key_frame_ = !admitted;
}

void Painter::resume() {
  if (broken_off_.exchange(false)) gate_.reset();
}

bool Painter::decode_camera(const PlayFrame& frame) {
  const Codec codec = frame.info.codec;
  const AVCodecID id = picture_codec_of(codec);
  if (id == AV_CODEC_ID_NONE) return true;
  if (std::exchange(codec_, codec) != codec) {
    decoder_.emplace(id);
    gate_.reset();
  }
  const bool admitted = gate_.admit(frame);
  note_camera_frame(frame, admitted);
  if (!admitted) return frame.info.layer != 0;
  if (Av<AVFrame> picture = decoder_->decode(frame.data)) {
    camera_ = std::move(picture);
    views_[is_clip_].picture.reset();
  }
  undecodable_ |= frame.info.key && decoder_->has_refused();
  return true;
}

bool Painter::decode_screen(const PlayFrame& frame) {
  const std::optional<media::ScreenFrame> patches = media::read_screen_frame(frame.data);
  if (!patches || patches->share == ended_share_) return true;
  if (patches->marks_clip() != is_clip_) camera_.reset();
  is_clip_ = patches->marks_clip();
  screen_.paint(*patches, frame.sent_at);
  views_[true].picture.reset();
  return is_clip_ || screen_.whole();
}

void Painter::fit(bool screen, std::optional<Box> box) {
  View& view = views_[screen];
  if (std::exchange(view.box, box) != box) view.picture.reset();
  const AVFrame* blocks = screen && screen_.picture() ? &screen_.picture()->frame() : nullptr;
  const AVFrame* from = screen == is_clip_ ? camera_.get() : blocks;
  if (!from || !box || view.picture) return;
  // Analogue cameras' pixels are not square (H.264, annex E). Most feeds give no shape.
  const AVRational shape = from->sample_aspect_ratio;
  const double width = from->width * (shape.num > 0 && shape.den > 0 ? av_q2d(shape) : 1);
  const double scale = std::min(box->width / width, 1.0 * box->height / from->height);
  const auto even = [&](double side) { return std::max(static_cast<int>(side * scale + 0.5) & ~1, 2); };
  view.picture = std::make_shared<Picture>(scalers_[screen].scale(*from, even(width), even(from->height)));
}

}  // namespace tidemesh::recorder
