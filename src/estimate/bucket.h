#pragma once

#include <optional>

#include "estimate/byte_log.h"

namespace tidemesh {

// What is known of a shaper's burst allowance: how deep it is, and how much of it is left. A probe must use
// that up before it meets a queue. Too little padding shows nothing, and too much floods the line.
class Bucket {
 public:
  // A moment, and all that had been sent by then.
  struct Mark {
    Instant at;
    double sent;
  };

  // At least this many bytes pass at once after a pause.
  double depth() const { return depth_; }
  // It has been seen full, so no more than that do.
  bool is_sounded() const { return sounded_; }
  // How many would pass now, on a line of this rate.
  double tokens(Mark now, Rate line) const;

  // A queue stood then.
  void on_empty(Mark mark) { empty_ = mark; }
  // A probe that left at `mark` met a queue after so many bytes, on a line of this rate.
  void on_knee(Mark mark, double passed, Rate line);
  // Another's transfer keeps a bucket empty, and may have done so unnoticed for a while.
  void on_shared() { sounded_ = false; }
  void holds_at_least(double bytes) { depth_ = std::max(depth_, bytes); }
  void holds_at_most(double bytes) { depth_ = std::min(depth_, bytes); }
  // Any more bytes are plainly more than it is known to hold.
  double most_depth() const;
  bool rules_out(double bytes) const { return bytes > most_depth(); }
  // The rate at which it has filled, if a probe emptied it again before it was full.
  std::optional<Rate> refill_rate(Mark mark, double passed) const;

 private:
  double saved(Mark now, Rate line) const;

  double depth_ = 0;
  bool sounded_ = false;
  bool seemed_shallower_ = false;  // at the latest knee
  std::optional<Mark> empty_;
};

// How much of a bucket the traffic between two moments had used up, if all of it passed.
double used_up(Instant from, Instant to, const ByteLog& sent, Rate line);

}  // namespace tidemesh
