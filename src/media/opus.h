#pragma once

#include "media/format.h"

namespace tidemesh::media {

inline constexpr std::array<uint8_t, 3> kOpusSilence{0xf8, 0xff, 0xfe};  // 20 ms

// How much sound a packet holds. Nothing if it is not Opus.
std::optional<Duration> opus_duration(ByteView packet);

}  // namespace tidemesh::media
