#pragma once

#include <map>
#include <set>
#include <utility>

#include "base/frame.h"
#include "base/status.h"

namespace tidemesh {

// A wanted stream in this state brings nothing that can be played.
bool is_failing(StreamState state);

// Finds out whose words fail to reach a client that keeps them.
class MissedSpeech {
 public:
  void note_played(const PlayFrame& frame);
  void note_missed(const MissedFrames& missed);
  // About once a second.
  void note_status(const Status& status);

  // With about how long ago each loss began.
  std::map<PeerId, Duration> take() { return std::exchange(found_, {}); }

 private:
  Duration length_of(const PeerId& source, uint64_t frames) const;
  void weigh_debt(const PeerId& source);
  void note(const PeerId& source, Duration length);

  std::map<PeerId, uint64_t> debts_;  // which what is played pays off
  std::set<PeerId> failing_;          // by the last status
  std::map<PeerId, uint64_t> overdue_;
  std::map<PeerId, Duration> unusual_frames_;  // how long the latest was, as on a field line
  std::map<PeerId, Duration> found_;
};

}  // namespace tidemesh
