#pragma once

#include "media/format.h"

namespace tidemesh::media {

struct PictureSize {
  uint16_t width = 0;
  uint16_t height = 0;
};

// Nothing unless it is a VP8 key frame.
std::optional<PictureSize> vp8_picture_size(ByteView frame);

}  // namespace tidemesh::media
