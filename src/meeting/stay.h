#pragma once

#include <optional>

#include "base/time.h"
#include "meeting/entry.h"

namespace tidemesh::meeting {

// Whoever is back sooner has not left.
inline constexpr Date kLongestAbsence = 5 * 60'000;

// When this node's own visit began, and whether it has ended though the node runs on: it has slept or been
// cut off for long, or is shut out. If it comes back after long, it pays another visit.
class Stay {
 public:
  struct Goodbye {
    Date left = 0;
    std::optional<Date> out_of_touch_since{};  // if the others may have given it up already
  };

  // Call several times a second.
  void look_around(Instant now, Date today, bool is_alone, bool lists_others, bool is_shut_out);
  // A witness says that it left at that date. Returns when it came back, if that is another visit.
  std::optional<Date> note_given_up(Date missed_at);
  // The node stops, so nothing more will show whether it has been away. Nothing if its visit has ended
  // already. `confirmed_at` is the latest of its links'.
  std::optional<Goodbye> stop(Date today, Instant confirmed_at);
  // When it ended, once.
  std::optional<Date> take_end();

  bool has_ended() const { return has_ended_; }
  void begin(Date today);
  // Zero before the first visit.
  Date arrived() const { return arrived_; }

 private:
  struct Moment {
    Instant now;
    Date today;
  };

  void settle();
  void end(Date date);

  Date arrived_ = 0;
  bool has_ended_ = false;
  std::optional<Date> untold_end_;
  std::optional<Moment> looked_;
  std::optional<Moment> leap_;  // when its date leapt, and from what
  std::optional<Moment> shut_out_;
  bool was_in_ = false;  // until then
  std::optional<Moment> alone_;
  bool lost_touch_ = false;          // it is alone, and not because the others said goodbye
  Instant disturbed_at_ = kLongAgo;  // when it last stood still, or had no link
  Date found_company_ = 0;           // after it had long had none
};

}  // namespace tidemesh::meeting
