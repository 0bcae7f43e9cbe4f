#pragma once

#include <optional>

#include "meeting/history/moment.h"

namespace tidemesh::meeting {

// Dates again, by the stopwatch, what this node has dated. Its date has moved: members have come who show its
// clock to be wrong, or that has been set back.
struct Correction {
  // Longer than a call. A stopwatch drifts by about a second in that time.
  static constexpr Duration kReachesBack = 6h;

  HistoryMoment at;
  Instant since;  // the stopwatch says nothing of earlier times

  bool finds_wrong(Date date, Instant then) const;
  // True if it has changed that date.
  bool mend(Date& date, Instant then) const;
};

// Says when a correction is due.
class DateWatch {
 public:
  // Call several times a second.
  std::optional<Correction> look(HistoryMoment at, bool may_write);
  // The last has changed something. They come ever more seldom: where clocks are evenly split, the date
  // swings.
  void note_effect(Instant now);

 private:
  std::optional<HistoryMoment> looked_;
  HistoryMoment steady_;  // the date has kept pace with the stopwatch since then
  bool has_moved_ = false;
  Instant leapt_at_ = kLongAgo;
  Instant rests_until_ = kLongAgo;
  Duration rest_{};
};

}  // namespace tidemesh::meeting
