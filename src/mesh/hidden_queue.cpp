#include "mesh/hidden_queue.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr Duration kPeriod = 750ms;       // every link is timed at least this often
constexpr Duration kSameRoundTrip = 3ms;  // as the one that was probed
// A telling probe does the work of the long wait. What is left is to find the links that can watch the line.
constexpr size_t kPeriodsAfterProbe = 2;
constexpr Duration kProbeHolds = FloorHistory::kPeriod * static_cast<int>(2 * kPeriodsAfterProbe);
// One that is conclusive without being telling took several tries, or overran a slow line.
constexpr Duration kCostlyProbeHolds = 2 * kProbeHolds;
// The two passes that it takes last about this long, and every link is timed in that time.
constexpr Duration kProbeSpan = 800ms;
constexpr int kJitterRange = 3;  // times its mean change
// A stall or a burst has passed by then, and a floor has taken in only a few milliseconds of a queue.
constexpr Duration kLongestBreak = 1500ms;

bool is_fresh(Instant now, const HiddenQueue::Probe& probe) {
  return probe.telling && now < probe.passed_at + kProbeHolds;
}

}  // namespace

void HiddenQueue::Poll::add(const FloorHistory::Vote& vote) {
  if (vote.kind == FloorHistory::Vote::none) return;
  ++(vote.kind == FloorHistory::Vote::queued ? queued : level);
  complete |= vote.kind == FloorHistory::Vote::idle;
  rises += vote.rise.has_value();
  total_rise += vote.rise.value_or(Duration{});
}

void HiddenQueue::Survey::add(Duration rtt, Duration lowest, Instant link_opened,
                              const FloorHistory& history) {
  present_rtt = std::min(present_rtt, rtt);
  lowest_rtt = std::min(lowest_rtt, lowest);
  jitter = std::min(jitter, history.own_jitter());
  opened = std::min(opened, link_opened);
  for (const auto& [direction, way] :
       {std::pair{DelaySample::Direction::in, Way::in}, {DelaySample::Direction::out, Way::out}}) {
    Instant& eldest = opened_if_near_floor[static_cast<size_t>(direction)];
    if (history.is_near_floor(way)) eldest = std::min(eldest, link_opened);
  }
}

void HiddenQueue::update(Instant now, const Survey& survey) {
  if (survey.opened == kNever) return;
  survey_ = survey;
  surveyed_at_ = now;
  first_opened_ = std::min(first_opened_, survey.opened);
  lowest_ever_ = std::min(lowest_ever_, survey.lowest_rtt);
  for (Probe& probe : probes_) probe.nearest_rtt = std::min(probe.nearest_rtt, survey.lowest_rtt);
  for (Duration& nearest : nearest_since_probe_) nearest = std::min(nearest, survey.present_rtt);
  if (now >= period_began_ + kPeriod) {
    period_began_ = now;
    recent_ = {Duration{}, recent_[0]};
  }
  recent_[0] = std::max(recent_[0], survey.present_rtt);
  for (const auto direction : {DelaySample::Direction::out, DelaySample::Direction::in}) {
    const auto i = static_cast<size_t>(direction);
    lengthening_[i] = survey.polls[i].least_lengthening.value_or(lengthening_[i]);
    if (looks_idle(direction)) set_watched(direction, true);
    once_idle_[i] |= watched_[i] && !probes_[i].undone;
    const Instant shown_at = probes_[i].conclusive ? probes_[i].passed_at : kLongAgo;
    if (survey.polls[i].still_idle > 0 && now < std::max(clear_at_[i], shown_at) + kLongestBreak)
      clear_at_[i] = now;
  }
}

Duration HiddenQueue::resolution(size_t links) const {
  return FloorHistory::resolution(std::min<Duration>(survey_.jitter, 1s), links);
}

size_t HiddenQueue::level_periods(Instant now, DelaySample::Direction direction) const {
  if (is_fresh(now, probes_[static_cast<size_t>(direction)])) return kPeriodsAfterProbe;
  return FloorHistory::periods_to_resolve(resolution(survey_.calm_peers));
}

bool HiddenQueue::was_probed_since(Instant now, DelaySample::Direction direction, Instant link_opened) const {
  const Probe& probe = probes_[static_cast<size_t>(direction)];
  return probe.decisive && now < probe.passed_at + kProbeHolds && link_opened < probe.passed_at - kProbeSpan;
}

// A buffer that is kept full cannot rise under a load, and shows only by its losses. But a load that overruns
// a slow line causes those too.
bool HiddenQueue::can_be_watched_by(Instant now, DelaySample::Direction direction, Instant link_opened,
                                    bool calm) const {
  const auto i = static_cast<size_t>(direction);
  const Poll& poll = survey_.polls[i];
  const bool has_room = probes_[i].had_room || poll.flowing > poll.overflowing;
  return was_probed_since(now, direction, link_opened) && has_room && poll.at_floor > poll.above_floor &&
         (calm || survey_.calm_peers == 0);
}

bool HiddenQueue::looks_idle(DelaySample::Direction direction) const {
  const auto i = static_cast<size_t>(direction);
  const Poll& poll = survey_.polls[i];
  if (!poll.complete || poll.level <= poll.queued || !is_probed(i)) return false;
  // A rise that is lost in each link's jitter still shows in their mean.
  if (poll.total_rise > resolution(poll.rises) * static_cast<int>(poll.rises)) return false;
  return eldest_are_near_floor(i);
}

// A link that opened on a plateau knows no lower floor, but the eldest do.
bool HiddenQueue::eldest_are_near_floor(size_t i) const {
  return survey_.opened_if_near_floor[i] <= survey_.opened + FloorHistory::kPeriod;
}

// Once no link watches the line, a nearest peer that is further away than it has been may be behind a new
// queue.
bool HiddenQueue::is_probed(size_t i) const {
  return probes_[i].passed_at != kLongAgo && !probes_[i].undone &&
         (watched_[i] || survey_.lowest_rtt <= probes_[i].nearest_rtt + kSameRoundTrip);
}

// By the end of its first period a new node has found its neighbours, and is done with measuring its line.
bool HiddenQueue::needs_load_probe(Instant now, DelaySample::Direction direction) const {
  const auto i = static_cast<size_t>(direction);
  if (now - FloorHistory::kPeriod < first_opened_ || !eldest_are_near_floor(i)) return false;
  if (lengthening_[i] > Duration{} && survey_.polls[i].has_newcomer) return true;
  const Probe& probe = probes_[i];
  const Duration holds = probe.telling ? kProbeHolds : kCostlyProbeHolds;
  return !is_probed(i) || (!watched_[i] && probe.conclusive && now >= probe.passed_at + holds);
}

void HiddenQueue::set_probe(DelaySample::Direction direction, const Probe& probe) {
  probes_[static_cast<size_t>(direction)] = probe;
  if (probe.passed_at != kLongAgo) lengthening_[static_cast<size_t>(direction)] = {};
  nearest_since_probe_[static_cast<size_t>(direction)] =
      probe.passed_at == kLongAgo ? 0ms : survey_.present_rtt;
  // Any queue drained before the probes began, which is long enough for far links to have seen it.
  const auto is_recent = [&](const Probe& each) {
    return each.telling && each.passed_at + kPeriod > probe.passed_at;
  };
  if (std::ranges::all_of(probes_, is_recent)) recent_.fill(survey_.present_rtt);
}

// Links that a lucky pass showed idle would later meet their floors on the same plateau, and end the charge.
void HiddenQueue::fail_probe(DelaySample::Direction direction) {
  const auto i = static_cast<size_t>(direction);
  probes_[i].undone |= !watched_[i];
}

// A node that knows how near its nearest peer can be, and has just found its line free again, need not wait
// for new links to watch it.
Duration HiddenQueue::at_most(DelaySample::Direction direction) const {
  const auto i = static_cast<size_t>(direction);
  if (watched_[i] && is_probed(i)) return {};
  const Duration nearest = std::max(recent_[0], recent_[1]);
  return once_idle_[i] && is_fresh(surveyed_at_, probes_[i]) ? std::max(nearest - lowest_ever_, Duration{})
                                                             : nearest;
}

// A queue that keeps still is in every round trip since the probe. The lowest ever may be from before it.
Duration HiddenQueue::untested(DelaySample::Direction direction) const {
  if (probes_[static_cast<size_t>(direction)].conclusive || surveyed_at_ == kLongAgo) return {};
  const Duration noise = kJitterRange * std::min<Duration>(survey_.jitter, 1s);
  const Duration nearest =
      std::max(survey_.lowest_rtt, nearest_since_probe_[static_cast<size_t>(direction)] - noise);
  // A charge that returns takes some milliseconds to reach the streams' clocks, and cannot stand in for this.
  if (once_idle_[static_cast<size_t>(direction)]) return nearest;
  return std::max(nearest - at_most(direction), Duration{});
}

bool HiddenQueue::is_clear(Instant now, DelaySample::Direction direction) const {
  const Instant at = clear_at_[static_cast<size_t>(direction)];
  return at == surveyed_at_ && now < at + kPeriod && at_most(direction) + untested(direction) == Duration{};
}

Duration HiddenQueue::movement() const {
  const Duration hidden = std::max(at_most(DelaySample::Direction::in), at_most(DelaySample::Direction::out));
  return std::clamp(std::max(recent_[0], recent_[1]) - lowest_ever_, Duration{}, hidden);
}

}  // namespace tidemesh
