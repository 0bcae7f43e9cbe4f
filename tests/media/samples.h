#pragma once

#include "base/random.h"
#include "media/format.h"

// Frames with true headers and filler behind them. The tests in tests/feeds use real encoders.
namespace tidemesh::media {

inline Bytes with_filler(Bytes header, size_t filler_bytes) {
  Random random{filler_bytes};
  for (size_t i = 0; i < filler_bytes; ++i) header.push_back(static_cast<uint8_t>(1 + random.below(255)));
  return header;
}

inline Bytes joined(std::initializer_list<Bytes> parts) {
  Bytes whole;
  for (const Bytes& part : parts) Writer{whole}.bytes(part);
  return whole;
}

// 640 by 360.
inline Bytes vp8_key(size_t filler) {
  return with_filler({0x30, 0, 0, 0x9d, 0x01, 0x2a, 0x80, 0x02, 0x68, 0x01}, filler);
}
inline Bytes vp8_inter(size_t filler) { return with_filler({0x31, 0, 0, 0xf0}, filler); }

inline Bytes h264_parameters() { return {0, 0, 0, 1, 0x67, 0x42, 0xc0, 0x1e, 0, 0, 0, 1, 0x68, 0xce}; }
inline Bytes h264_key_slice(size_t filler) { return with_filler({0, 0, 0, 1, 0x65, 0x88}, filler); }
inline Bytes h264_key(size_t filler) { return joined({h264_parameters(), h264_key_slice(filler)}); }
inline Bytes h264_inter(size_t filler) { return with_filler({0, 0, 0, 1, 0x41, 0x9a}, filler); }
inline Bytes h264_b_frame() { return {0, 0, 0, 1, 0x01, 0x9e, 0x11}; }

inline Bytes opus_20ms() { return with_filler({0xfc}, 79); }

}  // namespace tidemesh::media
