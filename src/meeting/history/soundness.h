#pragma once

#include "meeting/history/messages.h"

namespace tidemesh::meeting {

// Whether this node's folder has lost anything, and whether it can make good another's loss. A loss outlasts
// restarts. It ends once the node has had all that a sound member held, which a newcomer is not.
//
// Also whether the node is up to date. Others may have met while it was away, and no run that it knows of
// would show that. So it takes the word of one who is up to date, or of its own Continuity.
class Soundness {
 public:
  explicit Soundness(const Archive& archive) : archive_(archive) {}

  // Once the archive is loaded. `is_short` if its file has less than was written to it. `home` is as in
  // Config.
  void restore(ByteView log, const Key& meeting, bool is_short, bool founder, uint64_t home = 0,
               Date today = 0);
  void note_refilled();
  // It has had all the visits that this member held.
  void note_visits_of(const Progress& member);
  void note_absence() { has_met_sound_ = is_up_to_date_ = false; }
  void note_up_to_date() { is_up_to_date_ = true; }
  // A whole call has been held here since new_since(), and nobody has brought more.
  void note_settled(bool is_chair);

  bool has_loss() const { return condition_.state == Condition::State::damaged || archive_.lacks_lost(); }
  // At the start its log told of a run, and its history had nothing of any.
  bool had_only_a_log() const { return had_only_a_log_; }
  bool is_sound() const { return !has_loss() && condition_.state != Condition::State::empty; }
  // It is sound, and no copy. So it knows of everybody who has had the history from it.
  bool is_original() const { return !has_loss() && condition_.state == Condition::State::sound; }
  // It is sound, and has had the visits of a second sound folder since its last absence.
  bool is_seconded() const { return has_met_sound_ && is_sound(); }
  bool is_up_to_date() const { return is_up_to_date_; }
  // When it was found to be empty or a copy, if it still is.
  std::optional<Date> new_since() const { return condition_.since; }

  bool has_unsaved() const { return to_save() != saved_; }
  std::optional<Condition> take_unsaved(bool everything);

 private:
  void become_sound();
  Condition to_save() const;

  const Archive& archive_;
  Damage damage_;
  Condition condition_;
  Condition at_start_;
  Condition saved_;
  uint64_t refilled_by_ = 0;  // so many of the archive's arrivals
  bool is_up_to_date_ = false;
  bool has_met_sound_ = false;
  bool had_only_a_log_ = false;
};

}  // namespace tidemesh::meeting
