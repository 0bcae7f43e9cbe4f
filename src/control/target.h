#pragma once

#include <array>
#include <optional>

#include "base/rate.h"
#include "control/recent_limits.h"

namespace tidemesh {

// What a camera's own uplink and its audience can bear. None: more than its ceiling.
struct RateLimit {
  std::optional<Rate> own;      // by the uplinks that the stream must leave through
  std::optional<Rate> worst;    // by those of its worst-off viewers
  std::optional<Rate> typical;  // by those of the viewer in the middle
  uint8_t slowed_by = 0;        // steps, for their processors: see Slowdown
  bool is_watched = true;       // by any member, or by a guest of another
};

// Turns a noisy limit into a camera's target, which is promised to be steady from 10 s after a change. So it
// moves only while it *settles*, in the few seconds after a sign of one, and is a constant *at rest*. The
// signs are an overload, a step up in the limit, more room than noise can explain, and on_change().
class Target {
 public:
  Target(RateRange range, Rate start, Instant now);

  void set_range(RateRange range, Instant now);
  // The meeting has changed just now, so room that has crept up since the last change may be taken.
  void on_change(Instant now);
  // Call about ten times a second.
  void update(Instant now, const RateLimit& limit);

  Rate rate() const;

  // A limit above this changes nothing, so nobody need report it.
  static Rate highest_that_counts(Rate ceiling);
  // A limit below this is worth telling at once.
  static Rate overloaded_below(Rate target);

 private:
  bool at_ceiling() const { return rate() == range_.max; }
  bool near_ceiling() const;
  bool settles(Instant now) const { return now < settles_until_; }
  bool follows(Instant now) const { return now < follows_until_; }

  Duration shortage_must_last(Instant now) const;
  Rate own_limit(Duration lasted) const;
  // What has limited most viewers, or this node's own uplink, for that long.
  Rate shared_limit(Duration lasted) const;
  bool is_overloaded(Instant now, Rate shared, Rate own) const;
  Duration room_must_last(Instant now) const;
  bool has_stepped_up() const;
  bool has_room(Instant now) const;
  bool full_rate_fits(Instant now) const;
  Rate goal(Instant now, Rate shared, bool overloaded) const;
  void begin_to_settle(Instant now, Duration since_change);

  RateRange range_;
  Rate level_;
  RecentLimits limits_;
  Instant updated_at_;
  Instant severe_at_;  // of a shortage; a new camera's first seconds look like one
  Instant routes_form_until_;
  Instant settles_until_;
  Instant follows_until_;  // the first part of settling, in which it goes with every move of the limit
  Instant overloaded_at_ = kLongAgo;
  Instant stepped_at_ = kLongAgo;
  Instant wandered_at_ = kLongAgo;
  Instant rose_at_ = kLongAgo;
  std::array<Instant, 2> relapses_{kLongAgo, kLongAgo};  // the latest last
};

}  // namespace tidemesh
