#include "mesh/inflow.h"

#include <algorithm>

namespace tidemesh {
namespace {

// Long enough to average out clumps, and short enough for two key frames to fill it on 9 Mbit/s.
constexpr Duration kWindow = 20ms;
// Windows whose rates are within this of each other are level. Those of an ample line differ by a third.
constexpr double kLevelShare = 0.85;
constexpr Duration kSurelyFullAfter = 200ms;
constexpr Duration kLongestWindow = 1s;
// Voices alone come too evenly to show any line. So up to this much is believed for good once it has been
// seen, and a line that shrinks to less shows by its delays instead.
constexpr Rate kMostRemembered = Rate::from_kbps(2000);

}  // namespace

void Inflow::add(Instant arrived, size_t packet_bytes) {
  // A window ends with the end of a clump, so that it holds both the wait for it and all that it brought.
  const Duration length = last_at_ - began_;
  if (length >= kWindow && (arrived - last_at_) * (2 * datagrams_) >= std::min(length, kLongestWindow))
    end_window();
  last_at_ = std::max(last_at_, arrived);
  bytes_ += packet_bytes;
  total_bytes_ += packet_bytes;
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
  if (last_at_ - level_since_ >= kSurelyFullAfter) peaks_.fill(rate);
  began_ = last_at_;
  bytes_ = 0;
  datagrams_ = 0;
}

Rate Inflow::shown() const { return std::max(std::ranges::max(peaks_), remembered_); }

Duration Inflow::full_for(Instant now) const {
  return now - 2 * kWindow > began_ || lowest_ < shown() * kLevelShare ? Duration{} : began_ - level_since_;
}

}  // namespace tidemesh
