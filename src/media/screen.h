#pragma once

#include "base/frame.h"

// The frames of a shared screen, which come between the camera's in a video stream. docs/api.md has the
// bytes.
namespace tidemesh::media {

inline constexpr int kScreenBlockPx = 128;

struct ScreenPatch {
  bool sharp = false;  // or else a draft, to be stretched over its blocks
  int column = 0;
  int row = 0;
  int columns = 0;
  int rows = 0;
  ByteView file;  // WebP, PNG or JPEG
};

struct ScreenFrame {
  uint16_t share = 0;
  int width = 0;
  int height = 0;
  ByteView versions;  // for each block, row by row
  std::vector<ScreenPatch> patches;

  // The screen is then the pictures of its sharer's video.
  bool marks_clip() const { return width == 1 && height == 1; }
  int columns() const { return (width + kScreenBlockPx - 1) / kScreenBlockPx; }
  int rows() const { return (height + kScreenBlockPx - 1) / kScreenBlockPx; }
};

bool is_screen(const PlayFrame& frame);
// The result points into `data`. Every patch lies within the screen.
std::optional<ScreenFrame> read_screen_frame(ByteView data);
Bytes write_screen_frame(const ScreenFrame& frame);

}  // namespace tidemesh::media
