#include "media/stalled_feed.h"

#include <algorithm>
#include <utility>

namespace tidemesh::media {
namespace {

// A busy program hands its packets over in bursts, but their own times are exact.
constexpr Duration kStalledAfter = 2s;
constexpr Duration kShortestHole = 500ms;

}  // namespace

Duration StalledFeed::hear(Instant now, Duration time, double level, Duration length) {
  const Duration hole = counted_until_ == kLongAgo ? Duration{} : time - next_time_;
  const Duration untold = hole > 0s ? std::min(hole - counted_, now - counted_until_) : hole;
  counted_ = {};
  const bool is_pause = may_pause();
  if (is_pause) cadence_.note_pause(hole);
  cadence_.hear(level, length);
  counted_until_ = now;
  next_time_ = time + length;
  return is_pause || untold < kShortestHole ? Duration{} : untold;
}

Instant StalledFeed::overdue_at() const {
  return may_pause() ? kNever : std::max(counted_until_, picture_at_) + kStalledAfter;
}

Duration StalledFeed::take_overdue(Instant now) {
  const Duration overdue = now - std::max(std::exchange(counted_until_, now), picture_at_);
  counted_ += overdue;
  return overdue;
}

}  // namespace tidemesh::media
