#pragma once

#include <deque>
#include <functional>

#include "coding/stripe.h"
#include "guest/messages.h"
#include "receive/records.h"

namespace tidemesh::guest {

// Lets a guest's large frames set out while they are still coming up its line. A key frame takes 30 ms to do
// that at 3 Mbit/s, and its copies would then hold the host's uplink for as long again.
//
// No signature has been checked by then. So the last symbol is never given out, and nobody can put the frame
// together, or be blamed for it, unless it passes here first.
class HeadStart {
 public:
  // What the frame says of itself, if it may be passed on. `sealed` has only its first bytes.
  using Vet = std::function<std::optional<PlainFrame>(const Publish&)>;
  // The payload lasts until the next call.
  struct Early {
    Instant sent_at;
    tidemesh::Symbol symbol;
  };

  // Of a message that is not yet whole. Gives the symbols that this piece completes.
  std::vector<Early> add(Instant now, RunTag run, const stripe::Piece& piece, const Vet& vet);
  // Of a frame that was vetted as it began, and has now passed. False unless it agrees with its pieces: mixed
  // with those it would be corrupt, and whoever had carried them would be blamed.
  bool confirm(const Publish& whole);

 private:
  struct Coming {
    uint16_t message;
    Instant begun_at;
    Bytes bytes;
    uint32_t pieces = 0;  // a bit for each that has come
    uint32_t given = 0;   // and for each symbol
    std::optional<FrameHeader> header{};
    Instant sent_at{};
  };

  Coming* find(Instant now, const stripe::Piece& piece);
  static std::vector<Early> take_symbols(Coming& frame);

  std::deque<Coming> frames_;  // the newest last
};

}  // namespace tidemesh::guest
