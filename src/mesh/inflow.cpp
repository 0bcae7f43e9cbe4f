#include "mesh/inflow.h"

#include <algorithm>
#include <cmath>

#include "base/ramp.h"

namespace tidemesh {
namespace {

// Long enough to average out clumps, and short enough for two key frames to fill it on 9 Mbit/s.
constexpr Duration kWindow = 20ms;
// Windows whose rates are within this of each other are level. Those of an ample line differ by a third.
constexpr double kLevelShare = 0.85;
constexpr Duration kShowsRateAfter = 200ms;
// An even load on an ample line is now and then level for 200 ms by chance.
constexpr Duration kSurelyFullAfter = 300ms;
constexpr Duration kLongestWindow = 1s;
// Voices alone come too evenly to show any line. So up to this much is believed for good once it has been
// seen, and a line that shrinks to less shows by its delays instead.
constexpr Rate kMostRemembered = Rate::from_kbps(2000);
// Phones on lines of 30 to 50 Mbit/s showed only 22 to 26, with a strain of 0.2 to 1 ms.
constexpr double kQueuesFromMs = 0.8;
constexpr double kQueuesAtMs = 1.6;
constexpr double kMostUnseen = 1.5;
constexpr Duration kSureFor = 10s;

}  // namespace

void Inflow::add(Instant arrived, size_t packet_bytes) {
  total_bytes_ += packet_bytes;
  if (last_at_ == kLongAgo) {
    began_ = level_since_ = last_at_ = arrived;
    return;
  }
  // A window ends with the end of a clump, so that it holds both the wait for it and all that it brought.
  const Duration length = last_at_ - began_;
  if (length >= kWindow && (arrived - last_at_) * (2 * datagrams_) >= std::min(length, kLongestWindow))
    end_window();
  last_at_ = std::max(last_at_, arrived);
  bytes_ += packet_bytes;
  ++datagrams_;
}

void Inflow::end_window() {
  if (last_at_ - 1s >= second_began_) {
    second_began_ = last_at_;
    std::shift_right(peaks_.begin(), peaks_.end(), 1);
    peaks_.front() = {};
  }
  const Rate rate = Rate::of(static_cast<double>(bytes_), last_at_ - began_);
  peaks_.front() = std::max(peaks_.front(), rate);
  remembered_ = std::clamp(rate, remembered_, kMostRemembered);
  lowest_ = std::min(lowest_, rate);
  highest_ = std::max(highest_, rate);
  if (lowest_ < std::max(highest_, remembered_) * kLevelShare) {
    level_since_ = began_;
    lowest_ = highest_ = rate;
  }
  // A stall behind the line lets go of more at once than the line carries, and a line can shrink.
  const Duration level_for = last_at_ - level_since_;
  if (level_for >= kShowsRateAfter) peaks_.fill(rate);
  if (level_for >= kSurelyFullAfter && rate >= remembered_ * kLevelShare) surely_full_at_ = last_at_;
  began_ = last_at_;
  bytes_ = 0;
  datagrams_ = 0;
}

Rate Inflow::shown() const { return std::max(std::ranges::max(peaks_), remembered_); }

// From 0 to 1: that the busiest windows were held back by the line. Forty cameras come so evenly that an
// ample line has level windows too, but it has no queue.
double Inflow::certainty() const {
  if (!strain_ || last_at_ < surely_full_at_ + kSureFor) return 1;
  return ramp(to_ms(*strain_), kQueuesFromMs, kQueuesAtMs);
}

Rate Inflow::capacity() const { return shown() * std::lerp(kMostUnseen, 1.0, certainty()); }

Duration Inflow::full_for(Instant now) const {
  if (now - 2 * kWindow > began_ || lowest_ < shown() * kLevelShare) return {};
  return from_ms(to_ms(began_ - level_since_) * certainty());
}

}  // namespace tidemesh
