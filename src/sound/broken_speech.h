#pragma once

#include "base/time.h"
#include "sound/opus_codec.h"

namespace tidemesh::sound {

// Finds the holes in a stream of Opus that may rightly send nothing in pauses. A pause begins with some of
// the quiet, so sound that breaks off in mid-word has been lost.
class BrokenSpeech {
 public:
  // How many packets are missing before this one.
  uint32_t count_lost(Instant captured_at, ByteView packet);
  // The stream may rightly stop here.
  void end_sentence() { quiet_for_ = kLeastHangover; }

 private:
  static constexpr int kSampleRate = 16'000;
  // Opus itself sends 200 ms of the quiet, and the page 400.
  static constexpr Duration kLeastHangover = 160ms;

  Decoder decoder_{kSampleRate};
  Duration quiet_for_ = kLeastHangover;
  Instant due_at_{};   // the next packet
  Duration length_{};  // of the last
};

}  // namespace tidemesh::sound
