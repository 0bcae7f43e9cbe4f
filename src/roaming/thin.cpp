#include <algorithm>

#include "roaming/choice.h"

// On a thin line. The usual pings alone take 25 kbit/s, and a dial 5 kB each way.
namespace tidemesh::roaming {
namespace {

constexpr Duration kHostPingGap = 1500ms;
// A node closes a line that has been silent for 5 s.
constexpr Duration kStandbyPingGap = 2s;
constexpr Duration kHurriedPingGap = 200ms;
// A bridge sends something every 360 ms.
constexpr Duration kThinQuiet = 450ms;
constexpr Duration kThinPatience = 1200ms;
constexpr size_t kMostThinLines = 3;
// A browser spends 20 kbit/s on a door that does not answer, so each try for a standby waits twice as long.
constexpr Duration kThinDialGap = 4s;
constexpr int kMostGapDoublings = 5;
// Until then the new host is sending the meeting's state.
constexpr Duration kMoveTakes = 3s;

}  // namespace

Duration Choice::patience() const { return situation_.is_thin ? kThinPatience : patience_; }

bool Choice::may_dial(Instant now) const {
  if (!situation_.is_thin) return true;
  if (lines_.size() - std::ranges::count_if(lines_, &Line::is_closed) >= kMostThinLines) return false;
  const Duration gap =
      kThinDialGap * (1U << static_cast<unsigned>(std::min(standbys_tried_, kMostGapDoublings)));
  return !has_live_host() || now > std::max(last_dial_at_ + gap, moved_at_ + kMoveTakes);
}

void Choice::ping_thinly(Instant now) {
  const bool is_quiet = has_live_host() && host_->silence >= kThinQuiet;
  for (Line& line : lines_) {
    const bool is_hurried = line.is_alive() && (is_quiet || line.overdue > 0 || is_host_silent());
    const Duration usual = &line == host_ || !line.is_alive() ? kHostPingGap : kStandbyPingGap;
    if (line.is_closed() || now < line.pinged_at + (is_hurried ? kHurriedPingGap : usual)) continue;
    line.note_ping(now);
    order(Kind::ping, line);
  }
}

}  // namespace tidemesh::roaming
