#pragma once

#include <map>
#include <optional>

#include "client/messages.h"
#include "recorder/feed.h"
#include "recorder/scene.h"

namespace tidemesh::recorder {

// Finds out what never reaches the recorder.
class Gaps {
 public:
  void note_played(const PlayFrame& frame);
  void note_missed(const MissedFrames& missed);
  // About once a second. `cameras` are those that the recorder has asked for.
  void note_status(const Status& status, const std::vector<PeerId>& cameras);
  void note_standing(bool is_in);
  void note_scene(const Scene& scene);

  Losses take() { return std::exchange(found_, {}); }

 private:
  std::map<PeerId, uint64_t> debts_;    // of missed speech, which what is played pays off
  std::optional<uint64_t> links_lost_;  // by the last status
  std::map<PeerId, int> patience_;      // for each camera that is shown: statuses until a frame is overdue
  bool has_been_linked_ = false;
  bool has_been_in_ = false;
  bool is_out_ = false;
  Losses in_last_status_;
  Losses found_;
};

}  // namespace tidemesh::recorder
