#pragma once

#include <map>
#include <optional>

#include "client/messages.h"
#include "media/speech_gaps.h"
#include "recorder/losses.h"
#include "recorder/scene.h"

namespace tidemesh::recorder {

// Finds out what never reaches the recorder.
class Gaps {
 public:
  explicit Gaps(Instant now = {}) : now_(now), speech_(now) {}

  // Before each notice, and several times a second. True if the node is to be asked for its status,
  // and for the speech that is unknown.
  bool take_turn(Instant now);
  void note_played(const PlayFrame& frame);
  void note_missed(const MissedFrames& missed);
  // `cameras` are those that the recorder has asked for.
  void note_status(const Status& status, const std::vector<PeerId>& cameras);
  void note_unknown(const api::UnknownSpeech& unknown);
  void note_standing(bool is_in);
  void note_scene(const Scene& scene);

  const Breaks& breaks() const { return speech_.breaks(); }
  Losses take() { return std::exchange(found_, {}); }

 private:
  void note(const PeerId& source, Loss loss, Duration length);
  void collect();

  Instant now_;
  SpeechGaps speech_;
  std::map<PeerId, int> patience_;  // for each camera that is shown: statuses until a frame is overdue
  bool has_been_in_ = false;
  bool is_out_ = false;
  Losses in_last_status_;
  Losses found_;
};

}  // namespace tidemesh::recorder
