#pragma once

#include <string_view>
#include <vector>

#include "base/frame.h"
#include "base/result.h"

namespace tidemesh::media {

// What a frame means to those around it.
enum class Role : uint8_t {
  key,         // decoding can start here
  reference,   // needs the reference frames since the last key frame, and is one of them
  disposable,  // needs them too, but nothing needs it
  standalone,  // needs nothing: speech
};

// One codec, and how its frames travel in RTP. In a meeting, a frame is: for VP8 and VP9 the encoder's own
// bytes, for H.264 an Annex B access unit with SPS and PPS on key frames, and for Opus one packet.
struct Format {
  Codec codec;
  Track track;
  std::string_view name;
  uint32_t ticks_per_second;
  uint8_t payload_type;         // on the way out; any dynamic one is taken in
  std::string_view encoding;    // for the SDP's rtpmap
  std::string_view parameters;  // for its fmtp

  // Appends one RTP payload's share of a frame. Like `inspect`, it is null if no feed may have this codec.
  Result<> (*unpack)(ByteView payload, Bytes& frame);
  // A frame's RTP payloads.
  std::vector<Bytes> (*pack)(ByteView frame);
  // Fails on what is not a whole frame of this codec, or uses a feature that a live meeting cannot carry.
  Result<Role> (*inspect)(ByteView frame);
};

extern const Format kVp8;
extern const Format kVp9;
extern const Format kH264;
extern const Format kOpus;

// Null for Codec::opaque.
inline const Format* format_of(Codec codec) {
  for (const Format* format : {&kVp8, &kVp9, &kH264, &kOpus}) {
    if (format->codec == codec) return format;
  }
  return nullptr;
}

// A frame from another program, on its way into the meeting.
struct FeedFrame {
  Bytes data;
  Role role = Role::key;
  Duration time{};          // on the feed's own clock
  bool after_loss = false;  // frames since the one before may be missing
};

}  // namespace tidemesh::media
