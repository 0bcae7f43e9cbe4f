#pragma once

#include <optional>

#include "base/frame.h"
#include "base/random.h"
#include "wire/aead.h"
#include "wire/verifier.h"

namespace tidemesh {

inline constexpr Duration kMaxSincePrevious = 16'383ms;  // the most that two bytes hold

// Counts a run's media keys from 1. At four a second it lasts for eight years.
using KeyNumber = uint32_t;
inline constexpr KeyNumber kLastKeyNumber = 1 << 30;

// A frame as its source wrote it.
struct PlainFrame {
  FrameInfo info;
  Instant sent_at;          // on the source's clock; carried to 0.1 ms, rounded down
  Duration since_previous;  // from the stream's previous frame to this one, rounded up to 1 ms; saturates
  Bytes data;
  Signature signature{};     // its source's, once it has been opened
  KeyNumber key_number = 0;  // if not zero, `data` is encrypted under that media key: see keys/
  bool narrow = false;       // members are to cut it as for narrow links: see Cut
  AudienceId audience = AudienceId::main_room;  // of that key, once it is decrypted
};

inline constexpr size_t kMaxSealedFrameBytes = kMaxFrameBytes + 96;

// A frame's time as its receivers will see it.
Instant as_carried(Instant sent_at);

// Seals one stream's frames end to end, before they are coded: encrypts each under a key that every member
// can work out, and signs it with its source's own. The signature also covers the meeting, the source's run,
// the track and the frame's number, so a frame can pass for no other.
class FrameSeal {
 public:
  FrameSeal(const Seed& meeting_secret, const PeerId& source, StreamId stream);

  // A layer or a capture lead beyond its range is taken as the nearest within it.
  Bytes seal(const Identity& source, FrameNumber number, const PlainFrame& frame);
  // The second half of that, for what is already laid out.
  Bytes seal_text(const Identity& source, FrameNumber number, Bytes text);
  // The bytes from which this frame was opened.
  Bytes reseal(FrameNumber number, const PlainFrame& frame);
  std::optional<PlainFrame> open(FrameNumber number, ByteView sealed);
  // What the first bytes of a sealed frame say of it, with no data. Nothing vouches for that.
  std::optional<PlainFrame> peek(FrameNumber number, ByteView beginning);
  void prefetch() const { aead_.prefetch(); }

 private:
  // A label, the stream's name and the frame's number.
  using Heading = std::array<uint8_t, 16 + 16 + 4>;
  Heading heading_of(FrameNumber number) const;

  Aead aead_;
  std::shared_ptr<const Verifier> verifier_;  // from the first frame that is opened
  Mac name_;
  PeerId source_;
};

}  // namespace tidemesh
