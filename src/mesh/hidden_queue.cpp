#include "mesh/hidden_queue.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr Duration kPeriod = 750ms;  // every link is timed at least this often
// A transfer that is held back by its receiver's window keeps its queue perfectly still. A level round trip
// of more than this share of the deadline is believed only if it stays level under a load.
constexpr double kLongestUnprobed = 0.4;
constexpr double kSameRoundTrip = 1.1;  // as the one that was probed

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

HiddenQueue::HiddenQueue(Duration deadline) {
  longest_idle_.fill(from_ms(kLongestUnprobed * to_ms(deadline)));
}

void HiddenQueue::update(Instant now, const Survey& survey) {
  if (survey.opened == kNever) return;
  survey_ = survey;
  lowest_ever_ = std::min(lowest_ever_, survey.lowest_rtt);
  if (now >= period_began_ + kPeriod) {
    period_began_ = now;
    recent_ = {Duration{}, recent_[0]};
  }
  recent_[0] = std::max(recent_[0], survey.present_rtt);
  for (const auto direction : {DelaySample::Direction::out, DelaySample::Direction::in}) {
    if (looks_idle(direction)) set_watched(direction, true);
  }
}

Duration HiddenQueue::resolution(size_t links) const {
  return FloorHistory::resolution(std::min<Duration>(survey_.jitter, 1s), links);
}

size_t HiddenQueue::level_periods() const {
  return FloorHistory::periods_to_resolve(resolution(survey_.calm_peers));
}

bool HiddenQueue::looks_idle(DelaySample::Direction direction) const {
  const auto i = static_cast<size_t>(direction);
  const Poll& poll = survey_.polls[i];
  if (!poll.complete || poll.level <= poll.queued || survey_.lowest_rtt > longest_idle_[i]) return false;
  // A rise that is lost in each link's jitter still shows in their mean.
  if (poll.total_rise > resolution(poll.rises) * static_cast<int>(poll.rises)) return false;
  // A link that opened on a plateau knows no lower floor, but the eldest do.
  return survey_.opened_if_near_floor[i] <= survey_.opened + FloorHistory::kPeriod;
}

// From a period before the poll can be complete, so that it need not wait.
bool HiddenQueue::needs_load_probe(DelaySample::Direction direction) const {
  const auto i = static_cast<size_t>(direction);
  return survey_.polls[i].level > survey_.polls[i].queued && survey_.lowest_rtt > longest_idle_[i];
}

void HiddenQueue::on_idle_under_load(DelaySample::Direction direction, Duration nearest_rtt) {
  longest_idle_[static_cast<size_t>(direction)] = from_ms(kSameRoundTrip * to_ms(nearest_rtt));
}

Duration HiddenQueue::at_most(DelaySample::Direction direction) const {
  return watched_[static_cast<size_t>(direction)] ? Duration{} : std::max(recent_[0], recent_[1]);
}

Duration HiddenQueue::movement() const {
  const Duration hidden = std::max(at_most(DelaySample::Direction::in), at_most(DelaySample::Direction::out));
  return std::clamp(std::max(recent_[0], recent_[1]) - lowest_ever_, Duration{}, hidden);
}

}  // namespace tidemesh
