#pragma once

#include "base/time.h"
#include "media/cadence.h"
#include "sound/opus_codec.h"

namespace tidemesh::sound {

// Finds the holes in a stream of Opus that may rightly send nothing in pauses. A pause begins with some of
// the quiet, so sound that breaks off in mid-word has been lost.
class BrokenSpeech {
 public:
  // How many packets are missing before this one.
  uint32_t count_lost(Instant captured_at, ByteView packet);
  // The stream may rightly stop here.
  void end_sentence() { cadence_.end_sentence(); }
  // Its sender judges for itself what is speech, and only loud sound is sure to pass for that.
  void allow_for_a_gate();

 private:
  static constexpr int kSampleRate = 16'000;

  Decoder decoder_{kSampleRate};
  media::Cadence cadence_{media::kOpusSender};
  Instant due_at_{};   // the next packet
  Duration length_{};  // of the last
};

}  // namespace tidemesh::sound
