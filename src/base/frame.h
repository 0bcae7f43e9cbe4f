#pragma once

#include <optional>
#include <variant>

#include "base/audience.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/rate.h"
#include "base/time.h"

namespace tidemesh {

inline constexpr size_t kMaxFrameBytes = 256 * 1024;

// For 320x180 at 15 frames a second.
inline constexpr Rate kUsualThumbnailRate = Rate::from_kbps(60);

// In dB below full scale, as in RFC 6464: the lower, the louder.
using AudioLevel = uint8_t;
inline constexpr AudioLevel kSilentLevel = 127;
inline constexpr AudioLevel kUsualSpeechLevel = 26;  // of a client that gives none

enum class Codec : uint8_t { opaque, vp8, h264, opus, vp9 };
inline constexpr Codec kLastCodec = Codec::vp9;

// What an application says about a frame. It is sealed with the frame and reaches receivers unchanged.
struct FrameInfo {
  bool key = false;
  uint8_t layer = 0;  // temporal layer, 0 to 3: nothing in a lower layer refers to a higher one
  Codec codec = Codec::opaque;
  uint16_t refers_back = 0;  // how many frames before this one its reference is; 0 for none
  Duration capture_lead{};   // how long before it was handed in it was captured, up to 1 s; for lip sync

  bool operator==(const FrameInfo&) const = default;
};

// A frame for the application to play, unless it reads it after `play_by`.
struct PlayFrame {
  PeerId source;
  StreamId stream;
  FrameNumber number;
  FrameInfo info;
  Instant sent_at;  // when it was handed to the source's node, on this host's clock, as best known
  Instant play_by;  // on this host's clock, with all clock uncertainty taken off
  Bytes data;
  AudienceId audience = AudienceId::main_room;  // to which its source sent it
};

// Frames `first` to `last` inclusive will never be played.
struct MissedFrames {
  PeerId source;
  StreamId stream;
  FrameNumber first;
  FrameNumber last;
};

// The rate at which this node's camera should now encode. Zero: the meeting has no room for it at present.
struct TargetRate {
  Rate rate;
};

// The most frames a second that this node's camera should now send, and twice what its thumbnail should.
// The target stays as it is, so each frame may be larger. Zero: as many as it likes.
struct FrameRateLimit {
  uint8_t per_second = 0;
};

// The largest frame of this node's camera that can be expected to reach its viewers in time. It is advice: a
// larger one is still sent. Zero: not known yet.
struct FrameSizeLimit {
  uint32_t bytes = 0;
  bool operator==(const FrameSizeLimit&) const = default;
};

// Viewers of this node's camera need a key frame. Already merged and limited.
struct KeyFrameWanted {};
// The same, for its thumbnail.
struct ThumbnailKeyWanted {};

// Somebody joined or left, or turned a camera or a microphone on or off.
struct MembersChanged {};

// What a node has to tell its application, in order.
using Event = std::variant<PlayFrame, MissedFrames, TargetRate, KeyFrameWanted, MembersChanged,
                           ThumbnailKeyWanted, FrameRateLimit, FrameSizeLimit>;

// The cameras that a user wants. Speech is always heard.
struct Watch {
  std::vector<PeerId> cameras;  // most important first: a short downlink sheds from the end
  bool all_others = false;      // also every camera that is not listed
  // Whether the user can show thumbnails. If so, a short downlink falls back to them before it sheds a
  // camera.
  // They took a viewer of forty tiles from 16 to about 4.7 Mbit/s (simulated), and from 2.55 cores to about 1
  // (a real browser). Off, because a client must be able to change between two streams of one camera. Turn it
  // on in one that shows small tiles, as the page does. See journal/thumbnails.md.
  bool takes_thumbnails = false;
  std::vector<PeerId> small;  // those of `cameras` whose thumbnail will do, if they send one

  bool operator==(const Watch&) const = default;
};

}  // namespace tidemesh
