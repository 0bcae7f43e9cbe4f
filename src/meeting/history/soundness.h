#pragma once

#include "meeting/history/archive.h"

namespace tidemesh::meeting {

// Whether this node's folder has lost anything, and whether it can make good another's loss. A loss outlasts
// restarts. It ends once the node has had all that a sound member held, which a newcomer is not.
class Soundness {
 public:
  explicit Soundness(const Archive& archive) : archive_(archive) {}

  // Once the archive is loaded. `is_short` if its file has less than was written to it.
  void restore(ByteView log, const Key& meeting, bool is_short, bool founder);
  void note_refilled();

  bool has_loss() const { return condition_.state == Condition::State::damaged || archive_.lacks_lost(); }
  bool is_sound() const { return condition_.state == Condition::State::sound && !archive_.lacks_lost(); }

  bool has_unsaved() const { return to_save() != saved_; }
  std::optional<Condition> take_unsaved(bool everything);

 private:
  Condition to_save() const;

  const Archive& archive_;
  Damage damage_;
  Condition condition_;
  Condition at_start_;
  Condition saved_;
  uint64_t refilled_by_ = 0;  // so many of the archive's arrivals
};

}  // namespace tidemesh::meeting
