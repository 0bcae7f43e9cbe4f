#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace tidemesh::meeting {

// A member who is back from beyond a cut may bring all that was said there. So a section is not known to be
// whole until it has been compared with one such member. See journal/bug-whole-as-a-cut-heals.md.
class Reunion {
 public:
  void note_lost(RunTag run) {
    if (members_.size() == kMostRemembered) members_.erase(members_.begin());
    members_[run].is_away = true;
  }

  void note_linked(Instant now, RunTag run) {
    const auto found = members_.find(run);
    if (found == members_.end() || !found->second.is_away) return;
    found->second.is_away = false;
    if (now < found->second.awaited_at + kOnceIn) return;
    found->second.awaited_at = now;
    until_ = now + kLongestWait;
  }

  void note_compared(Instant now, RunTag run) {
    const auto found = members_.find(run);
    if (found != members_.end() && now < found->second.awaited_at + kLongestWait) until_ = kLongAgo;
  }

  bool is_under_way(Instant now) const { return now < until_; }

 private:
  // One who comes and goes, and never answers, holds up an answer for a quarter of the time at most.
  static constexpr Duration kLongestWait = 15s;
  static constexpr Duration kOnceIn = 60s;
  static constexpr size_t kMostRemembered = 512;

  struct Absence {
    bool is_away = false;
    Instant awaited_at = kLongAgo;
  };
  std::map<RunTag, Absence> members_;
  Instant until_ = kLongAgo;
};

}  // namespace tidemesh::meeting
