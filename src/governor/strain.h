#pragma once

#include "base/time.h"

namespace tidemesh {

// How much work a node sheds for its own machine's sake, as about the logarithm of the share that it keeps.
// It rises while a wait is over its target, and falls while that is under.
//
// A wait says that there is too much work but not by how much, and cameras answer over a second late. So it
// bisects: after an overload it goes quickly half-way back, and creeps from there unless there is plainly
// room. See journal/local-health.md.
class Strain {
 public:
  // The rungs, each of which begins where the one before ends. The first, from zero, is the remedies'.
  static constexpr double kCamerasFrom = 0.3;
  static constexpr double kTilesFrom = 1.1;
  static constexpr double kMost = 4;

  struct Reading {
    double shortage = 0;  // the wait over its target
    double severity = 0;  // from 0 to 1: so much is being lost that there is no time to feel the way
    double usual = 0;     // the strain of the neighbour in the middle
    double crowded = 0;   // from 0 to 1: this machine is at least busy
  };
  // Call about ten times a second.
  void update(Instant now, Duration elapsed, const Reading& reading);
  double value() const { return value_; }
  // Lately, taking work back has brought the overload back too.
  bool has_relapsed(Instant now) const;

 private:
  double rise(Instant now, const Reading& reading);
  double fall(Instant now, const Reading& reading) const;
  double pull(const Reading& reading) const;

  double value_ = 0;
  double in_effect_ = 0;    // the value that the present load comes from
  double too_little_ = 0;   // what was in effect when the latest overload began
  double half_way_ = 0;     // from there to what ended it
  bool was_level_ = false;  // that overload went on while the strain hardly rose
  double usual_shortage_ = 0;
  Instant overloaded_at_ = kLongAgo;
  Instant relapsed_at_ = kLongAgo;
  Instant tight_at_ = kLongAgo;
};

}  // namespace tidemesh
