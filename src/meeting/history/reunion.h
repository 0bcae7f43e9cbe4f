#pragma once

#include <map>

#include "meeting/history/returns.h"

namespace tidemesh::meeting {

// A member who is back from beyond a cut may bring all that was said there. So a section is not known to be
// whole while any of the returns is awaited. A link that comes back shows that sooner, and after a cut too
// short for anybody to be suspected: then the section is to be compared with one such member. See
// journal/bug-whole-as-a-cut-heals.md.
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
    if (now < found->second.awaited_at + kTimeForEachWait * found->second.awaited_for) return;
    found->second.awaited_at = now;
    found->second.awaited_for = kLongestWait;
    until_ = now + kLongestWait;
  }

  void note_compared(Instant now, RunTag run) {
    const auto found = members_.find(run);
    if (found == members_.end() || now >= std::min(until_, found->second.awaited_at + kLongestWait)) return;
    until_ = kLongAgo;
    for (auto& [each, absence] : members_) {
      if (now < absence.awaited_at + absence.awaited_for) absence.awaited_for = now - absence.awaited_at;
    }
  }

  bool is_under_way(Instant now) const { return now < until_ || returns_.awaits_any(); }
  Returns& returns() { return returns_; }
  const Returns& returns() const { return returns_; }

 private:
  // One who comes and goes, and never answers, holds up an answer for a quarter of the time at most.
  static constexpr Duration kLongestWait = 15s;
  static constexpr int kTimeForEachWait = 4;
  static constexpr size_t kMostRemembered = 512;

  struct Absence {
    bool is_away = false;
    Instant awaited_at = kLongAgo;
    Duration awaited_for{};
  };
  std::map<RunTag, Absence> members_;
  Instant until_ = kLongAgo;
  Returns returns_;
};

}  // namespace tidemesh::meeting
