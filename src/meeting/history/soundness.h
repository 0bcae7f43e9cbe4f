#pragma once

#include "meeting/folder_kinds.h"
#include "meeting/history/archive.h"

namespace tidemesh::meeting {

// Whether this node's folder has lost anything, or is a copy. Either outlasts restarts, and ends once the
// node has all that the keepers have saved.
class Soundness {
 public:
  explicit Soundness(const Archive& archive) : archive_(archive) {}

  // Once the archive is loaded. `is_short` if its file has less than was written to it. `home` is as in
  // Config.
  void restore(ByteView log, const Key& meeting, bool is_short, bool founder, uint64_t home = 0);
  // It holds all that was saved before some moment of this run.
  void note_proved();
  // That run has taken part, so this folder should have a history from now on.
  void note_run(RunTag run);

  bool has_loss() const { return condition_.state == Condition::State::damaged || archive_.lacks_lost(); }
  // The loss is in its log, and so may be of any order.
  bool may_lack_orders() const { return has_loss() && at_start_.state == Condition::State::damaged; }
  // At the start its log told of a run, and its history had nothing of any.
  bool had_only_a_log() const { return had_only_a_log_; }
  // It has founded the meeting, or has had all that was saved, and has lost nothing since.
  bool is_original() const { return !has_loss() && condition_.state == Condition::State::sound; }
  bool is_copy() const { return condition_.state == Condition::State::copied; }

  bool has_unsaved() const { return to_save() != saved_ || (run_ && !is_run_noted_); }
  std::optional<RanHere> take_unsaved_run(bool everything);
  std::optional<Condition> take_unsaved(bool everything);

 private:
  Condition to_save() const;

  const Archive& archive_;
  Damage damage_;
  Condition condition_;
  Condition at_start_;
  Condition saved_;
  uint64_t refilled_by_ = 0;  // so many of the archive's arrivals
  uint64_t home_ = 0;
  std::optional<RanHere> run_;
  bool is_run_noted_ = false;
  bool had_only_a_log_ = false;
};

}  // namespace tidemesh::meeting
