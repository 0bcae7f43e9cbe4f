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

  // The last moment at which it had company, in a visit that went on after it had given somebody up. Those
  // may be beyond a cut, and have written that it left as the cut began.
  struct Company {
    Date until = 0;
    Stamp stamp = 0;
    Date gave_up_at = 0;
  };

  // Call several times a second.
  void look_around(Instant now, Date today, bool is_alone, bool lists_others, bool is_shut_out);
  // And then this. `confirmed_at` is the latest of its links', and `stamp` is the next that it would sign.
  void note_company(Instant confirmed_at, Stamp stamp);
  void note_giving_up(Instant now) { gave_up_at_ = now; }
  // Nothing if it has been shut out, which it may have been slow to learn.
  const std::optional<Company>& company() const { return company_; }
  // A witness says that it left at that date. Returns when it came back, if that is another visit.
  std::optional<Date> note_given_up(Date missed_at);
  // The node stops, so nothing more will show whether it has been away. Nothing if its visit has ended
  // already. `confirmed_at` is the latest of its links'.
  std::optional<Goodbye> stop(Date today, Instant confirmed_at);
  // It has just come back from a long cut, and may have yet to hear that it was given up.
  bool is_just_back(Date today) const;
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
  bool lost_touch_ = false;            // it is alone, and not because the others said goodbye
  Instant disturbed_at_ = kLongAgo;    // when it last stood still, or had no link
  Date found_company_ = 0;             // after it had long had none
  std::optional<Date> cut_off_since_;  // until then, if it had lost touch
  std::optional<Instant> gave_up_at_;
  std::optional<Company> company_;
  std::optional<Company> earlier_company_;  // before it was alone that long
};

}  // namespace tidemesh::meeting
