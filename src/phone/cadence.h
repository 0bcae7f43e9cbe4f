#pragma once

#include "base/time.h"

namespace tidemesh::phone {

// Tells, from the sound that went before, whether a voice that has stopped coming is pausing or is being
// lost. Levels are in dB below full scale.
class Cadence {
 public:
  struct Sender {
    // One that sends nothing in pauses first sends this much of the quiet.
    Duration least_hangover;
    // Quieter sound is a word only if it is near this voice, and so far above the noise of its room.
    double surely_a_word;
    double words_above_noise;
    double voice_at_first;
  };

  explicit Cadence(const Sender& sender);

  void hear(double level, Duration length);
  // It has sent nothing for so long, and nothing was lost.
  void note_pause(Duration length);

  bool is_in_mid_word() const { return since_word_ < sender_.least_hangover; }
  // It has sent a long silence in full, and has never left one out.
  bool sends_its_pauses() const { return has_sent_silence_ && !has_paused_; }

 private:
  bool is_word(double level, Duration length);

  Sender sender_;
  Duration since_word_;
  Duration silent_for_{};
  double voice_;  // the level of its loudest, lately
  double noise_;  // and of its quietest
  bool has_sent_silence_ = false;
  bool has_paused_ = false;
};

}  // namespace tidemesh::phone
