#pragma once

#include "base/time.h"

namespace tidemesh::media {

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
  // It may rightly stop here.
  void end_sentence() { since_word_ = sender_.least_hangover; }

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

// Opus itself sends 200 ms of the quiet, and the page 400. The page takes all above 32 for speech.
inline constexpr Cadence::Sender kOpusSender{160ms, 30, 15, 26};

}  // namespace tidemesh::media
