#pragma once

#include <functional>
#include <optional>

#include "meeting/history/moment.h"

namespace tidemesh::meeting {

// Dates again, by the stopwatch, what this node has dated. Its date has moved: members have come who show its
// clock to be wrong, or that has been set back.
struct Correction {
  // Longer than a call. A stopwatch drifts by about a second in that time.
  static constexpr Duration kReachesBack = 6h;

  HistoryMoment at;
  Instant since;                    // the stopwatch says nothing of earlier times
  Instant unsure_until = kLongAgo;  // and may be wrong about those before this

  bool finds_wrong(Date date, Instant then) const;
  // True if it has changed that date.
  bool mend(Date& date, Instant then) const;
};

// Says when a correction is due.
class DateWatch {
 public:
  struct State {
    bool may_write = false;
    bool has_had_company = false;  // of a node or a guest, in this run
    std::function<bool(Instant)> was_awake_at;
  };
  // Call several times a second.
  std::optional<Correction> look(HistoryMoment at, const State& state);
  // The stopwatch says nothing of earlier times.
  Instant reach(HistoryMoment at) const;
  // The last has changed something. They come ever more seldom: where clocks are evenly split, the date
  // swings.
  void note_effect(Instant now);

 private:
  bool has_leapt(HistoryMoment at) const;

  std::optional<HistoryMoment> looked_;
  HistoryMoment steady_;  // the date has kept pace with the stopwatch since then
  bool has_moved_ = false;
  Instant leapt_at_ = kLongAgo;
  Instant leapt_before_ = kLongAgo;
  Instant unsure_until_ = kLongAgo;
  Instant rests_until_ = kLongAgo;
  Duration rest_{};
};

}  // namespace tidemesh::meeting
