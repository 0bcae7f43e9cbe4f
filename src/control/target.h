#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/rate.h"

namespace tidemesh {

// What a camera's own uplink and its audience can bear. None: more than its ceiling.
struct RateLimit {
  std::optional<Rate> own;      // by the uplinks that the stream must leave through
  std::optional<Rate> worst;    // by those of its worst-off viewers
  std::optional<Rate> typical;  // by those of the viewer in the middle
};

// Turns a noisy limit into a camera's target. It always listens: a limit below the dead band draws it down at
// once. After a large overload, or a step up in the limit, it follows the limit closely for a few seconds.
class Target {
 public:
  Target(RateRange range, Rate start, Instant now);

  void set_range(RateRange range, Instant now);
  // Call about ten times a second.
  void update(Instant now, const RateLimit& limit);

  Rate rate() const;

  // A limit above this changes nothing, so nobody need report it.
  static Rate highest_that_counts(Rate ceiling);
  // A limit below this is worth telling at once.
  static Rate overloaded_below(Rate target);

 private:
  struct Sample {
    Instant at;
    Rate own, worst, typical;
  };

  bool finds_room(Instant now, Duration elapsed);
  // The lowest and the highest of one limit, over the time just past.
  RateRange over(Duration time, Rate Sample::*limit) const;

  RateRange range_;
  Rate level_;
  Instant updated_at_;
  Instant follows_until_;
  Instant room_since_ = kNever;
  Instant rose_at_ = kLongAgo;
  std::array<Instant, 2> relapses_{kLongAgo, kLongAgo};  // the latest last
  std::deque<Sample> recent_;
  Sample usual_;  // their average over a few seconds
};

}  // namespace tidemesh
