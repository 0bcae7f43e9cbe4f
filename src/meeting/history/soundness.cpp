#include "meeting/history/soundness.h"

#include <utility>

#include "meeting/saved.h"

namespace tidemesh::meeting {

void Soundness::restore(ByteView log, const Key& meeting, bool is_short, bool founder, uint64_t home) {
  home_ = home;
  bool is_copy = false;
  bool has_run = false;
  size_t whole_bytes = 0;
  for_each_record(log, meeting, [&](const Record& record, size_t, size_t length) {
    whole_bytes += length;
    if (const auto* noted = std::get_if<Condition>(&record)) saved_ = *noted;
    if (const auto* run = std::get_if<RanHere>(&record)) {
      has_run = true;
      is_copy = run->was_elsewhere(home);
    }
    has_run |= std::holds_alternative<StillIn>(record);
  });
  const bool is_log_damaged = whole_bytes < log.size() && has_lost_records(log, meeting);
  damage_ = {is_log_damaged ? log.size() - whole_bytes : 0, archive_.damaged_bytes()};

  const auto is_new = [](uint64_t found, uint64_t made_good) { return found != 0 && found != made_good; };
  condition_ = saved_;
  // A crash can come between the first writes to the two files, so a log with no history need be no loss.
  had_only_a_log_ = has_run && archive_.size(Section::visits) == 0;
  const bool has_no_history = log.empty() ? !founder : had_only_a_log_ && !is_short;
  if (has_no_history && condition_.state != Condition::State::damaged)
    condition_.state = Condition::State::empty;
  if (is_copy && condition_.state == Condition::State::sound) condition_.state = Condition::State::copied;
  // A node saves its log before its first visit.
  if ((log.empty() && archive_.size(Section::visits) > 0) || is_new(damage_.of_log, saved_.made_good.of_log))
    condition_.state = Condition::State::damaged;
  // A log that has been begun afresh may be damaged again, and by as much.
  if (damage_.of_log == 0) condition_.made_good.of_log = 0;
  at_start_ = condition_;
  // The history's file goes on showing its own loss, until somebody puts it right.
  if (is_short || is_new(damage_.of_history, saved_.made_good.of_history))
    condition_.state = Condition::State::damaged;
}

void Soundness::note_run(RunTag run) {
  if (!run_ && archive_.size(Section::visits) > 0) run_ = RanHere{run, archive_.damaged_bytes(), home_};
}

std::optional<RanHere> Soundness::take_unsaved_run(bool everything) {
  return run_ && (!std::exchange(is_run_noted_, true) || everything) ? run_ : std::nullopt;
}

void Soundness::note_proved() {
  if (condition_.state == Condition::State::sound) return;
  condition_ = {Condition::State::sound, damage_};
  refilled_by_ = archive_.arrivals();
}

Condition Soundness::to_save() const {
  return condition_.state == Condition::State::sound && archive_.has_saved(refilled_by_) ? condition_
                                                                                         : at_start_;
}

std::optional<Condition> Soundness::take_unsaved(bool everything) {
  const bool has_changed = std::exchange(saved_, to_save()) != to_save();
  return has_changed || everything ? std::optional{saved_} : std::nullopt;
}

}  // namespace tidemesh::meeting
