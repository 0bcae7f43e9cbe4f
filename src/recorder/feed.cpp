#include "recorder/feed.h"

#include <algorithm>

namespace tidemesh::recorder {

void Feed::advance(Instant to) {
  for (; !waiting_.empty() && captured_at(waiting_.front()) <= to; waiting_.pop_front()) {
    const PlayFrame& frame = waiting_.front();
    if (!media::is_screen(frame)) {
      decode_camera(frame);
    } else if (const std::optional<media::ScreenFrame> patches = media::read_screen_frame(frame.data)) {
      screen_.paint(*patches);
      screen_view_.scaled.reset();
      key_frame_wanted_ |= !screen_.whole();
    }
  }
}

void Feed::decode_camera(const PlayFrame& frame) {
  const Codec codec = frame.info.codec;
  if (codec != Codec::vp8 && codec != Codec::h264) return;
  if (std::exchange(codec_, codec) != codec) {
    decoder_.emplace(codec == Codec::vp8 ? AV_CODEC_ID_VP8 : AV_CODEC_ID_H264);
    gate_.reset();
  }
  if (!gate_.admit(frame)) {
    key_frame_wanted_ |= frame.info.layer == 0;
  } else if (Av<AVFrame> picture = decoder_->decode(frame.data)) {
    camera_ = std::move(picture);
    camera_view_.scaled.reset();
  }
}

const Picture* Feed::picture(bool screen, Box box) {
  const AVFrame* from = !screen ? camera_.get() : screen_.picture() ? &screen_.picture()->frame() : nullptr;
  if (!from) return nullptr;
  View& view = screen ? screen_view_ : camera_view_;
  if (!view.scaled || view.box != box) {
    const double scale = std::min(1.0 * box.width / from->width, 1.0 * box.height / from->height);
    const auto even = [&](int side) { return std::max(static_cast<int>(side * scale + 0.5) & ~1, 2); };
    view.scaled = view.scaler.scale(*from, even(from->width), even(from->height));
    view.box = box;
  }
  return &*view.scaled;
}

}  // namespace tidemesh::recorder
