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
// Speech gives up its parity for a dial, so the tries for a standby grow rarer.
constexpr Duration kThinDialGap = 4s;
constexpr int kTriesAtEachGap = 4;
constexpr int kMostGapDoublings = 5;
// Most of a dial goes out in its first 0.7 s. With this, speech is without parity for any 2 s that hold
// those.
constexpr Duration kMakingRoomTakes = 1300ms;
// A door has answered by then, or is unlikely to.
constexpr Duration kReachedWithin = 1500ms;
// Until then the new host is sending the meeting's state.
constexpr Duration kMoveTakes = 3s;

}  // namespace

Duration Choice::patience() const { return situation_.is_thin ? kThinPatience : patience_; }

Duration Choice::dial_wait() const { return situation_.is_thin && is_speaking_ ? kMakingRoomTakes : 0ms; }

bool Choice::may_dial(Instant now) const {
  if (!situation_.is_thin) return true;
  if (lines_.size() - std::ranges::count_if(lines_, &Line::is_closed) >= kMostThinLines) return false;
  const auto takes_the_room = [&](const Line& line) {
    return line.stage == Reading::Stage::dialling ? now < line.dialled_at + kReachedWithin
                                                  : !line.answers() && !line.is_closed();
  };
  if (std::ranges::any_of(lines_, takes_the_room)) return false;
  const Duration gap =
      kThinDialGap *
      (1U << static_cast<unsigned>(std::min(standbys_tried_ / kTriesAtEachGap, kMostGapDoublings)));
  return !has_live_host() || now > std::max(last_dial_at_ + gap, moved_at_ + kMoveTakes);
}

void Choice::ping_thinly(Instant now) {
  const bool is_quiet = has_live_host() && host_->silence >= kThinQuiet;
  for (Line& line : lines_) {
    // A browser checks a dead path with all the room that there is.
    const bool is_unreached = line.stage == Reading::Stage::dialling && !line.behind_nat && host_ &&
                              now > line.dialled_at + std::max(kReachedWithin, 2 * host_->rtt);
    if (has_live_host() && !is_quiet && (is_unreached || (line.answers() && !line.is_alive()))) close(line);
    const bool is_hurried =
        line.is_alive() && !line.has_had_all_pings() && (is_quiet || line.overdue > 0 || is_host_silent());
    const Duration usual = &line == host_ || !line.is_alive() ? kHostPingGap : kStandbyPingGap;
    if (line.is_closed() || now < line.pinged_at + (is_hurried ? kHurriedPingGap : usual)) continue;
    line.note_ping(now);
    order(Kind::ping, line);
  }
}

}  // namespace tidemesh::roaming
