#pragma once

#include "media/format.h"

namespace tidemesh::media {

// How much sound a packet holds. Nothing if it is not Opus.
std::optional<Duration> opus_duration(ByteView packet);

}  // namespace tidemesh::media
