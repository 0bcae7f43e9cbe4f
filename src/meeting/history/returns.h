#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "base/ids.h"
#include "mesh/allowance.h"

namespace tidemesh::meeting {

// The members who are back from beyond a cut, and whose entries of one section this node may still lack. It
// needs no link to them: it has a member's entries once it has all that somebody held who vouches for having
// them, and each member vouches for itself. See journal/bug-whole-as-a-cut-heals.md.
class Returns {
 public:
  // Those of one side hold the same, so a sample finds every side but a small one among several.
  static constexpr size_t kMostNamed = 16;

  void add(Instant now, RunTag run);
  // An old entry has come, so the wait is not in vain.
  void note_progress(Instant now) { progress_at_ = now; }
  void tick(Instant now, const std::function<bool(RunTag)>& is_still_there);

  // Those about whom to ask, spread over the order in which they came.
  std::vector<RunTag> sample() const;
  // All has come that a member held who was asked about those. `vouched` has a bit for each.
  void note_fetched(Instant asked_at, std::span<const RunTag> named, uint64_t vouched);

  bool awaits(RunTag run) const { return back_at_.contains(run); }
  bool awaits_any() const { return !back_at_.empty(); }

 private:
  std::map<RunTag, Instant> back_at_;
  Instant progress_at_ = kLongAgo;
  Instant charged_until_ = kLongAgo;
  Instant rests_until_ = kLongAgo;
  Allowance waiting_;
};

}  // namespace tidemesh::meeting
