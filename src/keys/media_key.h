#pragma once

#include "meeting/barriers.h"
#include "wire/frame_seal.h"

namespace tidemesh {

// Hides all tracks of one run from those whom the orders that it names shut out, and says whom they are
// for. Its source draws and signs it.
struct MediaKey {
  RunTag run{};
  KeyNumber number = 0;  // from 1, and never twice in a run
  Key secret{};
  meeting::BarrierNames barriers{};
  AudienceId audience = AudienceId::main_room;
  Signature signature{};

  void sign(const Identity& source, const Seed& meeting_secret);
  bool is_by(const PeerId& source, const Seed& meeting_secret) const;

  void write(Writer& out) const;
  static MediaKey read(Reader& in);
};

KeyNumber read_key_number(Reader& in);
AudienceId read_audience(Reader& in);

// Encrypts a frame's own bytes under a media key, or decrypts them. Its source's signature vouches for them.
void mask_frame(Aead& cipher, Track track, FrameNumber number, MutableBytes data);

}  // namespace tidemesh
