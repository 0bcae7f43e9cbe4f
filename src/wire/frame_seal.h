#pragma once

#include <optional>

#include "base/frame.h"
#include "base/random.h"
#include "wire/aead.h"

namespace tidemesh {

// A frame as its source wrote it.
struct PlainFrame {
  FrameInfo info;
  Instant sent_at;          // on the source's clock; carried to 0.1 ms, rounded down
  Duration since_previous;  // from the stream's previous frame to this one, rounded up to 1 ms; saturates
  Bytes data;
};

inline constexpr size_t kMaxSealedFrameBytes = kMaxFrameBytes + 48;

// Every member can work this out: see docs/security.md.
Aead::Key frame_key(const Seed& meeting_secret, const PeerId& source, StreamId stream);

// Seals one stream's frames end to end, before they are coded, so that a wrong decode is caught.
// The key comes from the meeting's secret and the source's identity, run and track; the nonce is the number.
class FrameSeal {
 public:
  FrameSeal(const Seed& meeting_secret, const PeerId& source, StreamId stream);

  // A layer or a capture lead beyond its range is taken as the nearest within it.
  Bytes seal(FrameNumber number, const PlainFrame& frame);
  std::optional<PlainFrame> open(FrameNumber number, ByteView sealed);
  void prefetch() const { aead_.prefetch(); }

 private:
  Aead aead_;
};

}  // namespace tidemesh
