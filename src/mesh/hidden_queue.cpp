#include "mesh/hidden_queue.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr Duration kPeriod = 750ms;  // every link is timed at least this often
// A window that is cut takes 30% off its queue and its own round trip. Jitter takes far less off a minimum.
constexpr double kDrainedShare = 0.9;
// A transfer that is held back by its receiver's window keeps a long queue perfectly still. Promise 3 covers
// no path of more than 0.6 of the deadline each way, so none that is longer need be believed.
constexpr double kLongestIdleInDeadlines = 1.2;

}  // namespace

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

HiddenQueue::HiddenQueue(Duration deadline)
    : longest_idle_(from_ms(kLongestIdleInDeadlines * to_ms(deadline))) {}

void HiddenQueue::update(Instant now, const Survey& survey) {
  if (survey.opened == kNever) return;
  survey_ = survey;
  lowest_ever_ = std::min(lowest_ever_, survey.lowest_rtt);
  if (now >= period_began_ + kPeriod) {
    period_began_ = now;
    recent_ = {Duration{}, recent_[0]};
  }
  recent_[0] = std::max(recent_[0], survey.present_rtt);
  // What was taken for an idle line may have been a queue that kept still.
  for (std::optional<Duration>& idle : lowest_when_idle_) {
    if (idle && to_ms(survey.lowest_rtt) < kDrainedShare * to_ms(*idle)) idle.reset();
  }
}

// A link that opened on a plateau knows no lower floor, but the eldest do.
void HiddenQueue::on_shown_idle(DelaySample::Direction direction) {
  const auto i = static_cast<size_t>(direction);
  if (survey_.lowest_rtt > longest_idle_ ||
      survey_.opened_if_near_floor[i] > survey_.opened + FloorHistory::kPeriod)
    return;
  lowest_when_idle_[i] = survey_.lowest_rtt;
}

// Links that have seen the line idle can see any later queue. If they are lost, the nearest peer seems
// further away by as much as the new ones have missed.
Duration HiddenQueue::at_most(DelaySample::Direction direction) const {
  const std::optional<Duration>& idle = lowest_when_idle_[static_cast<size_t>(direction)];
  return idle ? std::max(survey_.lowest_rtt - *idle, Duration{}) : std::max(recent_[0], recent_[1]);
}

Duration HiddenQueue::movement() const {
  const Duration hidden = std::max(at_most(DelaySample::Direction::in), at_most(DelaySample::Direction::out));
  return std::clamp(std::max(recent_[0], recent_[1]) - lowest_ever_, Duration{}, hidden);
}

}  // namespace tidemesh
