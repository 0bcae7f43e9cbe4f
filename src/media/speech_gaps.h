#pragma once

#include <vector>

#include "client/breaks.h"
#include "media/missed_speech.h"

namespace tidemesh {

// Finds all the speech that may have failed to reach a client that keeps it, for a recording and a transcript
// alike. A value with no clock or socket.
class SpeechGaps {
 public:
  struct Gap {
    enum class Kind : uint8_t {
      missed,  // the only kind with a source
      node_silent,
      cut_off,
      many_voices,   // a quieter one may be held back
      out_of_touch,  // with a microphone that was on, or with the keepers: nobody here can tell what was said
      lacks_listeners,  // no loss, since none of those who have fallen silent had a microphone on
      awaits_others,    // no loss, if this node is the first to come
    };

    Kind kind;
    PeerId source;
    Instant from;
  };

  explicit SpeechGaps(Instant now) : breaks_(now) {}

  // As in Breaks.
  bool take_turn(Instant now) { return breaks_.take_turn(now); }
  void note_played(const PlayFrame& frame) { missed_.note_played(frame); }
  void note_missed(const MissedFrames& missed) { missed_.note_missed(missed); }
  void note_status(Instant now, const Status& status);

  // Each reaches until now. One that lasts is given again and again.
  std::vector<Gap> take(Instant now);
  const Breaks& breaks() const { return breaks_; }

 private:
  Breaks breaks_;
  MissedSpeech missed_;
  std::optional<uint64_t> voices_capped_;  // by the last status
  bool were_voices_capped_ = false;
  std::optional<uint64_t> speakers_lost_;  // by the last status
  bool lacks_voices_ = false;
};

}  // namespace tidemesh
