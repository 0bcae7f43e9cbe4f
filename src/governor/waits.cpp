#include "governor/waits.h"

#include <utility>

#include "base/smoothing.h"

namespace tidemesh {
namespace {

constexpr size_t kMostSamples = 256;
// A mean, since a full machine's queue comes in bursts. With these two, one pause is not taken for that.
constexpr Duration kQueueMemory = 700ms;
constexpr Duration kLongestQueue = 60ms;
constexpr Duration kLongestOnWayIn = 8ms;  // a path that has grown passes for a queue, for a while
constexpr double kFewestTimings = 5;       // with fewer, they could all be of one slow peer
// As long as the longest batch.
constexpr Duration kBehindBeyond = 10ms;
// A machine with room works off a stall sooner.
constexpr Duration kBacklogAfter = 20ms;
// About when a viewer begins to ask for what is only late, and when a stall is an outage instead.
constexpr Duration kLateBeyond = 10ms;
constexpr Duration kLongestStall = 160ms;
constexpr Duration kTailMemory = 6s;
constexpr double kPromptTimings = 200;  // it is taken to have had these as well, so that a few say little
constexpr double kUsualSilencesInStall = 5;
constexpr Duration kSilenceLearnsIn = 250ms;

void add_sample(std::vector<Duration>& samples, Duration sample) {
  if (samples.size() < kMostSamples) samples.push_back(sample);
}

}  // namespace

void Waits::on_turn(Duration late) {
  add_sample(turns_, late);
  if (late > kLateBeyond && late < kLongestStall) stalled_ms_ += to_ms(late - kLateBeyond);
}

void Waits::on_datagram(Instant now, Duration waited) {
  add_sample(in_socket_, waited);
  behind_since_ = waited > kBehindBeyond ? std::min(behind_since_, now) : kNever;
  has_backlog_ = now - kBacklogAfter >= behind_since_;
  const double silence_ms = to_ms(now - std::max(std::exchange(heard_at_, now), now - kLongestStall));
  const double step = 1 + silence_ms / to_ms(kSilenceLearnsIn);
  usual_silence_ms_ *= silence_ms > usual_silence_ms_ ? step : 1 / step;
}

void Waits::on_timing(Instant at, Way way, Duration queued) {
  if (way == Way::in) {
    std::shift_right(latest_in_.begin(), latest_in_.end(), 1);
    latest_in_.front() = queued;
    const bool was_held = is_held_;
    queued = std::ranges::min(latest_in_);
    is_held_ = queued > kLateBeyond;
    held_timings_ += is_held_ && !was_held ? static_cast<double>(latest_in_.size()) : is_held_;
    ++timings_;
    const Instant before = std::exchange(timed_at_, std::max(timed_at_, at));
    on_way_in_.add(timed_at_ - std::max(before, timed_at_ - kTailMemory), queued, kLongestOnWayIn);
  }
  Timings& sums = way == Way::in ? in_ : out_;
  sums = {sums.count + 1, sums.queued_ms + to_ms(std::clamp(queued, {}, kLongestQueue))};
}

// On a beat, a datagram's wait holds half a batch, and tells little.
void Waits::update(Duration elapsed) {
  const Duration wait = median(turns_.empty() ? in_socket_ : turns_).value_or(Duration{});
  if (!turns_.empty()) wakes_in_ = std::min(wakes_in_, wait);
  std::shift_right(latest_for_core_.begin(), latest_for_core_.end(), 1);
  latest_for_core_.front() = std::max(wait - wakes_in_, Duration{});
  turns_.clear();
  in_socket_.clear();
  for (double* each : {&timings_, &held_timings_, &stalled_ms_}) *each *= 1 - weight_of(elapsed, kTailMemory);
  for (double* each : {&in_.count, &in_.queued_ms, &out_.count, &out_.queued_ms})
    *each *= 1 - weight_of(elapsed, kQueueMemory);
}

Duration Waits::in_network() const {
  const auto mean = [](const Timings& sums) { return sums.queued_ms / (sums.count + kFewestTimings); };
  return from_ms(std::min(mean(in_), mean(out_)));
}

double Waits::tail() const {
  return std::min(held_timings_ / (timings_ + kPromptTimings) + stalled_ms_ / to_ms(kTailMemory), 1.0);
}

bool Waits::is_stalled(Instant now) const {
  const Duration silence = now - heard_at_;
  return silence > std::max(kLateBeyond, from_ms(kUsualSilencesInStall * usual_silence_ms_)) &&
         silence < kLongestStall;
}

}  // namespace tidemesh
