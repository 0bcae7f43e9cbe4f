#include "recorder/screen_copy.h"

#include <algorithm>
#include <utility>

namespace tidemesh::recorder {
namespace {

using media::kScreenBlockPx;

constexpr uint8_t kBlank = 52;
// Versions are counted in one byte. This is well short of the time in which one could come round.
constexpr Duration kForgetAfter = 15s;

Box box_of(int column, int row) {
  return {column * kScreenBlockPx, row * kScreenBlockPx, kScreenBlockPx, kScreenBlockPx};
}

// By the first byte of its signature. The decoder checks the rest.
AVCodecID codec_of(ByteView file) {
  const uint8_t first = file.empty() ? 0 : file.front();
  return first == 0x89 ? AV_CODEC_ID_PNG : first == 0xff ? AV_CODEC_ID_MJPEG : AV_CODEC_ID_WEBP;
}

}  // namespace

void ScreenCopy::paint(const media::ScreenFrame& frame, Instant sent_at) {
  const Box whole{0, 0, frame.width, frame.height};
  const bool is_old = sent_at - std::exchange(painted_at_, sent_at) > kForgetAfter;
  if (!picture_ || picture_->box() != whole || share_ != frame.share || is_old) {
    picture_.emplace(frame.width, frame.height).fill(whole, kBlank);
    held_.assign(frame.versions.size(), std::nullopt);
    share_ = frame.share;
  }
  for (const media::ScreenPatch& patch : frame.patches) paint(frame, patch);
  for (int block = 0; block < std::ssize(held_); ++block) {
    if (!held_[block] || held_[block]->version == frame.versions[block]) continue;
    held_[block].reset();
    picture_->fill(box_of(block % frame.columns(), block / frame.columns()), kBlank);
  }
}

void ScreenCopy::paint(const media::ScreenFrame& frame, const media::ScreenPatch& patch) {
  // A patch is stretched, never shrunk. A WebP of 28 bytes can have any size.
  const int64_t most_pixels = int64_t{patch.columns} * patch.rows * kScreenBlockPx * kScreenBlockPx;
  const Av<AVFrame> decoded = Decoder{codec_of(patch.file), most_pixels}.decode(patch.file);
  if (!decoded) return;
  const Box corner = box_of(patch.column, patch.row);
  const Picture stretched =
      scaler_.scale(*decoded, std::min(patch.columns * kScreenBlockPx, frame.width - corner.x),
                    std::min(patch.rows * kScreenBlockPx, frame.height - corner.y));
  for (int row = 0; row < patch.rows; ++row) {
    for (int column = 0; column < patch.columns; ++column) {
      const int block = (patch.row + row) * frame.columns() + patch.column + column;
      std::optional<Held>& held = held_[block];
      if (held && held->version == frame.versions[block] && (held->sharp || !patch.sharp)) continue;
      held = Held{frame.versions[block], patch.sharp};
      const Box part = box_of(column, row);
      picture_->paste(stretched, part, corner.x + part.x, corner.y + part.y);
    }
  }
}

bool ScreenCopy::whole() const {
  return picture_ && std::ranges::all_of(held_, [](const auto& held) { return held.has_value(); });
}

}  // namespace tidemesh::recorder
