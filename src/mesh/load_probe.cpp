#include "mesh/load_probe.h"

#include <algorithm>

namespace tidemesh {
namespace {

// Timings in each phase. Their least is within a fortieth of the jitter's range of the floor.
constexpr int kTimings = 40;
constexpr Duration kTimingGap = 1ms;
constexpr Duration kPhase = kTimings * kTimingGap;
// A transfer's queue rises until it gives way, one of its round trips after the load begins. So the load
// leads the timings by the longest queue that there can be, and a phase for the transfer's path. This much is
// plain.
constexpr Duration kLongestLead = 300ms;
constexpr Rate kLeastRate = Rate::from_kbps(100);

// The floors of an idle line differ by less than this, and by the jitter's share.
constexpr Duration kLeastRise = 300us;
constexpr int kJitterAllowance = 9;  // times its mean change, over the number of timings
// A rise of this many tolerances may be the load's own queue, and half the load would show the other kind.
constexpr int kPlainRise = 16;
constexpr int kMostFailures = 3;
constexpr Duration kLongestPause = 8s;

uint32_t stamp_of(Instant at) { return static_cast<uint32_t>(at.time_since_epoch().count()); }

Duration length_of(const AskLoad& ask) { return 3 * kPhase + 2 * ask.lead; }

}  // namespace

// The phase under load lies midway between the other two, so that the clocks' drift cancels.
size_t LoadProbe::plan(Instant now, Peer to, const AskLoad& ask, bool wants_echo) {
  const size_t others = planned_.size();
  const std::array<Instant, Load::kTimedPhases> starts{now, now + kPhase + ask.lead,
                                                       now + 2 * (kPhase + ask.lead)};
  for (size_t phase = 0; phase < starts.size(); ++phase) {
    for (int i = 0; i < kTimings; ++i)
      planned_.push_back({starts[phase] + i * kTimingGap, to, {static_cast<Load::Phase>(phase), wants_echo}});
  }
  const Rate rate = std::max(std::min({ask.rate, kMostRate, pace_ * 0.5}), kLeastRate);
  const Duration gap = rate.time_for(Load::kPaddingBytes + kPacketOverheadBytes);
  for (Instant at = now + kPhase; at < starts[Load::loaded] + kPhase; at += gap)
    planned_.push_back({at, to, {Load::padding}});
  std::ranges::stable_sort(planned_, {}, &Planned::at);
  const size_t datagrams = planned_.size() - others;
  return datagrams * kPacketOverheadBytes + (datagrams - starts.size() * kTimings) * Load::kPaddingBytes;
}

void LoadProbe::handle(Instant now, Peer from, const AskLoad& ask) {
  if (now < obliging_from_ || ask.lead > kLongestLead) return;
  obliging_from_ = now + length_of(ask);
  budgets_.charge(now, from, Errand::load, plan(now, from, ask, false));
}

void LoadProbe::handle(Instant arrived, Peer from, const Load& load) {
  if (load.phase == Load::padding) return;
  const uint32_t delay = stamp_of(arrived) - load.sent_at;
  if (load.wants_echo) return links_.send(from, LoadEcho{load.phase, delay});
  note(arrived, Direction::in, from, load.phase, delay);
}

void LoadProbe::handle(Instant arrived, Peer from, const LoadEcho& echo) {
  note(arrived, Direction::out, from, echo.phase, echo.delay);
}

void LoadProbe::note(Instant arrived, Direction direction, Peer from, Load::Phase phase, uint32_t delay) {
  Trial& own = trial(direction);
  if (own.peer != from || own.floors[phase].count == kTimings) return;
  // A slow sender falls behind the plan.
  own.next_at = std::max(own.next_at, arrived + kPhase + (phase == Load::after ? 0s : own.lead + kPhase));
  own.origin = own.origin.value_or(delay);
  Floor& floor = own.floors[phase];
  floor = {std::min(floor.least, Duration{static_cast<int32_t>(delay - *own.origin)}), floor.count + 1};
}

void LoadProbe::forget(Peer peer) {
  for (auto* list : {&planned_, &due_})
    std::erase_if(*list, [&](const Planned& each) { return each.to == peer; });
  for (Trial& own : trials_) {
    if (own.peer == peer) own.peer.reset();
  }
}

// Any of those that can send the most of the load.
std::optional<Peer> LoadProbe::choose_peer() {
  std::vector<Peer> best;
  Rate most;
  for (const Peer peer : links_.up()) {
    if (links_.view(peer).local || links_.is_outsider(peer)) continue;
    const Rate rate = std::min(directory_.member(peer).strength * 0.5, kMostRate);
    if (rate > most) best.clear();
    if (rate >= most) best.push_back(peer);
    most = std::max(most, rate);
  }
  return best.empty() ? std::nullopt : std::optional{best[random_.below(best.size())]};
}

void LoadProbe::begin(Instant now, Direction direction) {
  Trial& own = trial(direction);
  own.peer = choose_peer();
  if (!own.peer) return;
  own.nearest_rtt = links_.last_mile().hidden_queue().nearest_rtt();
  own.origin.reset();
  own.floors = {};
  own.lead = std::min(own.nearest_rtt + kPhase, kLongestLead);
  const AskLoad ask{own.lead, own.rate};
  own.next_at = now + length_of(ask) + links_.view(*own.peer).rtt + kPhase;
  if (direction == Direction::out) {
    plan(now, *own.peer, ask, true);
  } else {
    links_.send(*own.peer, ask);
  }
}

// A still queue is probed again and again, so one lucky pass must not be enough for it.
void LoadProbe::finish(Instant now, Direction direction) {
  Trial& own = trial(direction);
  const Duration tolerance = kLeastRise + links_.jitter(*own.peer) * kJitterAllowance / kTimings;
  own.peer.reset();
  own.pause = std::min(2 * own.pause, kLongestPause);
  own.next_at = now + own.pause;
  const auto& [before, loaded, after] = own.floors;
  if (std::min(before.count, after.count) < kTimings / 2) return;
  const Duration rise =
      loaded.count < kTimings / 2 ? Duration::max() : loaded.least - (before.least + after.least) / 2;
  if (rise > kPlainRise * tolerance) {
    own.rate = std::max(own.rate * 0.5, kLeastRate);
  } else if (rise > tolerance) {
    own.failures = std::min(own.failures + 1, kMostFailures);
    if (rise < kPlainRise * tolerance / 4) own.rate = std::min(own.rate * 2, kMostRate);
  } else if (rise > -tolerance) {
    if (own.failures == 0) links_.last_mile().hidden_queue().on_idle_under_load(direction, own.nearest_rtt);
    own = {.rate = own.rate, .failures = std::max(own.failures - 1, 0)};
  }
}

void LoadProbe::handle_timeout(Instant now) {
  for (const auto direction : {Direction::out, Direction::in}) {
    if (now < trial(direction).next_at) continue;
    if (trial(direction).peer) {
      finish(now, direction);
    } else if (links_.last_mile().hidden_queue().needs_load_probe(direction)) {
      begin(now, direction);
    }
  }
  // What the uplink has not taken by the end of a probe is of no more use.
  std::erase_if(due_, [&](const Planned& each) { return each.at < now - kLongestLead; });
  for (; !planned_.empty() && planned_.front().at <= now; planned_.pop_front())
    due_.push_back(planned_.front());
}

Instant LoadProbe::next_wake() const {
  Instant wake = planned_.empty() ? kNever : planned_.front().at;
  for (const Trial& own : trials_) {
    if (own.peer) wake = std::min(wake, own.next_at);
  }
  return wake;
}

bool LoadProbe::poll_transmit(Instant now, Datagram& out) {
  while (!due_.empty()) {
    Planned next = due_.front();
    due_.pop_front();
    next.load.sent_at = stamp_of(now);
    if (links_.seal_message(now, next.to, next.load, out)) return true;
  }
  return false;
}

}  // namespace tidemesh
