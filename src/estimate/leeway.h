#pragma once

#include "estimate/backoff.h"

namespace tidemesh {

// When a probe may put more into a second than the line carries in one.
//
// A bucket that holds a second's worth cannot be emptied otherwise, and nothing behind it can be seen. A node
// has 10 s to find its line, after it starts and after the line changes. Later it overfills the line only in
// the hope of a better one, and ever more rarely: the other choice is to stay at a wrong rate for good.
class Leeway {
 public:
  // The node has started, or seen a change.
  void open(Instant now) {
    opened_at_ = now;
    until_ = now + kShort;
    retry_.reset();
    retry_at_ = now + kLong + retry_.wait();
  }
  // Takes the risk that the change was noticed late.
  void lengthen() { until_ = opened_at_ + kLong; }
  void put_off_retry(Instant now) { retry_at_ = std::max(retry_at_, now + retry_.wait()); }
  bool is_open(Instant now) const { return now < until_; }
  Instant until() const { return until_; }

  // For one round of probes.
  bool take(Instant now) {
    if (is_open(now)) return true;
    if (now < retry_at_) return false;
    retry_.lengthen();
    retry_at_ = now + retry_.wait();
    return true;
  }

 private:
  // What is left of the 10 s when a change is noticed at once, and when that may have taken a while.
  static constexpr Duration kLong = 8300ms;
  static constexpr Duration kShort = 6s;

  Instant opened_at_ = kLongAgo;
  Instant until_ = kLongAgo;
  Instant retry_at_ = kLongAgo;
  Backoff retry_{30s, 120s};
};

}  // namespace tidemesh
