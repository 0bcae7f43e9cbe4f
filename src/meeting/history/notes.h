#pragma once

#include <deque>

#include "meeting/history/attendance.h"

namespace tidemesh::meeting {

// What a node notes on its own disk about who was still in, and what its next run makes of that. A note shows
// only that a visit lasted at least so long, since no node can know that its folder is not an old copy.
class Notes {
 public:
  Notes(const PeerId& self, RunTag run) : self_(self), run_(run) {}

  // From the disk, in order.
  void restore(const StillIn& note);
  // A note without a run says that the node is no longer in.
  bool is_due(RunTag run, Date date) const;
  void add(StillIn note);
  // Call with each new entry of another node, once the attendance has it.
  void check(const Entry& entry, const Attendance& attendance);
  // What is to be written, once the node is in.
  std::optional<LastHeard> poll(const Attendance& attendance);

  bool has_unsaved() const { return has_unsaved_; }
  std::vector<StillIn> take_unsaved(bool everything);

 private:
  PeerId self_;
  RunTag run_;
  std::deque<StillIn> restored_;
  std::deque<StillIn> own_;
  RunTag last_run_{};              // if it left somebody in
  std::map<RunTag, Date> untold_;  // the last note of each earlier run
  std::vector<LastHeard::Run> corrections_;
  bool has_unsaved_ = false;
};

}  // namespace tidemesh::meeting
