#pragma once

#include <vector>

#include "base/speech_tally.h"
#include "client/breaks.h"
#include "media/missed_speech.h"

namespace tidemesh {

// Finds all the speech that may have failed to reach a client that keeps it, for a recording and a transcript
// alike. A value with no clock or socket.
class SpeechGaps {
 public:
  struct Gap {
    enum class Kind : uint8_t {
      missed,   // this and the next have a source
      unknown,  // its tally is overdue, and may yet show that nothing was lost
      node_silent,
      cut_off,
      many_voices,    // a quieter one may be held back
      out_of_touch,   // no loss: their tallies will tell
      awaits_others,  // no loss, if this node is the first to come
    };

    Kind kind;
    PeerId source;
    Instant from;
  };

  explicit SpeechGaps(Instant now) : breaks_(now), began_at_(now) {}

  // As in Breaks. The node is then to be sent api::GetUnknownSpeech too.
  bool take_turn(Instant now) { return breaks_.take_turn(now); }
  void note_played(const PlayFrame& frame) { missed_.note_played(frame); }
  void note_missed(const MissedFrames& missed) { missed_.note_missed(missed); }
  void note_status(Instant now, const Status& status);
  void note_unknown(std::span<const UnknownSpan> spans);

  // Each reaches until now. One that lasts is given again and again.
  std::vector<Gap> take(Instant now);
  const Breaks& breaks() const { return breaks_; }

 private:
  Breaks breaks_;
  Instant began_at_;
  MissedSpeech missed_;
  std::vector<Gap> unknown_;
  std::map<PeerId, Instant> told_until_;
  std::optional<uint64_t> voices_capped_;  // by the last status
  bool were_voices_capped_ = false;
};

}  // namespace tidemesh
