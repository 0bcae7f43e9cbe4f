#include <algorithm>
#include <utility>

#include "roaming/choice.h"

// Silence. If the standby still answers, the host has gone. If not, the guest's own address may have changed.
namespace tidemesh::roaming {
namespace {

// Three packets of speech. From then on the host is pinged at every tick, for a while.
constexpr Duration kQuiet = 50ms;
constexpr Duration kHurryFor = 700ms;
// For a host whose frames still come, but that does not hear the guest.
constexpr Duration kDeafAfter = 500ms;
// Patience grows when a host turns out to have been alive: it was busy, or TCP was waiting to send again.
constexpr Duration kMostPatience = 1s;
constexpr Duration kPatienceLasts = 120s;
// A new host has fetched the streams by then.
constexpr Duration kOverlap = 1500ms;
// After a change of address, the host's line may come back this much later than the standby's.
constexpr Duration kWaitForRestart = 150ms;
constexpr Duration kRestartTakes = 500ms;
// The new network may take a while to come up.
constexpr Duration kRestartEvery = 1s;
// Two restarts have failed by then.
constexpr Duration kDialAnewAfter = kRestartEvery + kRestartTakes + 200ms;
constexpr size_t kStandbyRounds = 2;

}  // namespace

bool Choice::is_host_silent() const { return host_ && !host_->is_alive() && host_->silence >= patience(); }

// Dials would only slow the restarts down, unless the guest is now behind a NAT that rules all its lines out.
bool Choice::needs_new_lines() const {
  const auto is_open = [&](const Line& line) { return line.answers() && !line.behind_nat; };
  return is_host_silent() && (host_->silence > kRestartTakes || std::ranges::none_of(lines_, is_open));
}

bool Choice::has_outlived_host(Instant now, const Line& standby) const {
  if (host_->is_alive() || standby.overdue > 0) return false;
  if (situation_.is_sending && now < standby.alive_since + kWaitForRestart) return false;
  // The worse the standby, the more a mistake would cost.
  const Duration doubt = std::clamp(standby.least_rtt - host_->least_rtt, Duration{}, patience_);
  if (is_host_silent())
    return host_->silence >= patience_ + doubt && standby.answered_at - host_->received_at > patience_ / 2;
  const Duration deaf_after = std::max(kDeafAfter, patience());
  return now - host_->answered_at > deaf_after && standby.answered_at - host_->answered_at > deaf_after / 2 &&
         now - standby.alive_since > deaf_after / 2;
}

void Choice::see_former_host_off(Instant now) {
  if (now > moved_at_ + kPatienceLasts) patience_ = least_patience_;
  if (!former_ ||
      (!former_->is_closed() && former_->trust != Reading::Trust::distrusted && now < moved_at_ + kOverlap))
    return;
  if (left_for_silence_ && former_->received_at > moved_at_ && host_) {
    // If the standby had to be restarted too, the silence was the guest's own.
    if (host_->restarted_at < moved_at_ - kRestartEvery) patience_ = std::min(3 * patience_, kMostPatience);
    // It may go back, by a new line.
    referred_at_ = door_of(*former_).referred_at = now;
  }
  close(*std::exchange(former_, nullptr));
}

// A restart keeps the line's keys, and so the guest's seat and run. If the old path still works, it costs
// nothing. But a node that has itself restarted has lost those keys, and answers only a new dial.
void Choice::restart_silent_lines(Instant now) {
  if (!is_host_silent()) return;
  for (Line& line : lines_) {
    if (&line != host_ && line.answers() && !line.behind_nat && !situation_.is_thin &&
        std::min(line.silence, host_->silence) > kDialAnewAfter)
      close(line);
    if (!line.answers() || line.overdue == 0 || now < line.restarted_at + kRestartEvery) continue;
    if (&line == host_ && line.restarted_at < line.received_at) doors_.note_own_address_may_have_changed();
    line.restarted_at = now;
    order(Kind::restart, line);
  }
}

// A node follows a guest to a new address only when a record comes from there, so a restart is hurried too.
void Choice::ping(Instant now, bool is_round) {
  if (situation_.is_thin) return ping_thinly(now);
  const bool is_quiet = host_ && host_->silence >= kQuiet &&
                        now < std::max(host_->received_at, host_->restarted_at) + kHurryFor;
  for (Line& line : lines_) {
    const bool is_due = is_round && (&line == host_ || !line.answers() || rounds_ % kStandbyRounds == 0);
    const bool is_urgent = is_quiet && line.answers() && (&line == host_ || host_->overdue > 0);
    if (line.is_closed() || !(is_due || is_urgent)) continue;
    line.note_ping(now);
    order(Kind::ping, line);
  }
}

}  // namespace tidemesh::roaming
