#pragma once

#include "media/vp8.h"

namespace tidemesh::media {

// Nothing unless it is a VP9 key frame of profile 0, which is what pages make.
std::optional<PictureSize> vp9_picture_size(ByteView frame);

}  // namespace tidemesh::media
