#include "guest/line_probe.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace tidemesh::guest {
namespace {

// journal/guests-clocks.md has the runs that these were tried on.
constexpr Duration kTimingGap = 5ms;
constexpr Duration kPhase = 16 * kTimingGap;
constexpr size_t kFewestTimings = 8;
// A transfer's queue rises for one of its round trips: the queue itself, and a path of about this much.
constexpr Duration kTransfersPath = 30ms;
// A still queue must show on a line as fast as this, and a longer one shows on a faster line.
constexpr Rate kFastLine = Rate::from_kbps(150'000);
constexpr Rate kFirstLoad = LineProbe::kUsualLoad * 0.25;
constexpr Rate kLeastLoad = LineProbe::kUsualLoad * 0.1;
constexpr double kPlainRiseMs = 8;
// Under half the load a queue would keep half of a plain rise.
constexpr double kShareOfOverrun = 0.2;
constexpr double kMostDriftMs = 2.5;
constexpr double kLeastNoiseMs = 0.15;
constexpr double kDeviations = 2;
constexpr size_t kFewestResults = 2;
constexpr size_t kMostResults = 8;
constexpr int kQuickRounds = 10;
constexpr int kMostDoublings = 6;
constexpr Duration kRestAfterChoking = 2s;
// Of what a guest was asked for. Some is lost, and its page answers a little late.
constexpr double kLeastShareOfLoad = 0.85;
constexpr Duration kMostLoadsLag = 10ms;

// The mean of the lowest quarter, which neither a stall nor a key frame moves.
double floor_ms(std::vector<Duration>& timings) {
  std::ranges::sort(timings);
  const ptrdiff_t count = std::ssize(timings) / 4;
  return to_ms(std::reduce(timings.begin(), timings.begin() + count) / count);
}

}  // namespace

Instant LineProbe::Round::start_of(int phase) const { return begun_at + phase * (length + lead); }

Instant LineProbe::Round::end_of(int phase) const { return start_of(phase) + length; }

void LineProbe::begin(Instant now, Duration rtt, Rate most, bool spares_line) {
  most_ = std::min(most, kMostLoad);
  if (rounds_++ == 0) load_ = spares_line ? kFirstLoad : kUsualLoad;
  load_ = std::min(load_, most_);
  round_ = Round{now, rtt, kPhase * (is_noisy_ ? 2 : 1), kTransfersPath + (is_rising() ? 0ms : rtt), now};
}

std::optional<size_t> LineProbe::poll(Instant now) {
  if (!round_ || now < round_->next_at) return std::nullopt;
  Round& round = *round_;
  round.next_at = std::max(round.next_at + kTimingGap, now + kTimingGap / 2);
  if (round.next_at >= round.end_of(kLoaded)) round.next_at = std::max(round.next_at, round.start_of(kAfter));
  if (round.next_at >= round.end_of(kAfter)) round.next_at = kNever;
  if (now < round.end_of(kBefore) || now >= round.end_of(kLoaded)) return 0;
  const auto due = static_cast<size_t>((now - round.end_of(kBefore)) / load_.time_for(kPaddingBytes));
  return due - std::exchange(round.paddings, due);
}

Instant LineProbe::next_wake() const { return round_ ? round_->next_at : kNever; }

void LineProbe::add(const LineReport::Timing& timing) {
  for (int phase = 0; round_ && phase < kPhases; ++phase) {
    if (timing.sent_at >= round_->start_of(phase) && timing.sent_at < round_->end_of(phase))
      round_->timings[phase].push_back(timing.rtt);
  }
}

void LineProbe::note_load(Instant now) {
  if (round_ && now < round_->end_of(kLoaded) + round_->rtt + kMostLoadsLag) ++round_->loads;
}

void LineProbe::review(Instant now) {
  if (!round_ || now < round_->end_of(kAfter) + round_->rtt) return;
  auto timings = std::move(round_->timings);
  const bool was_loaded =
      loader_ == Loader::host ||
      static_cast<double>(round_->loads) >= kLeastShareOfLoad * static_cast<double>(round_->paddings);
  round_.reset();
  rested_at_ =
      rounds_ < kQuickRounds ? now : now + 1s * (1 << std::min(rounds_ - kQuickRounds, kMostDoublings));
  if (std::ranges::any_of(timings, [](const auto& phase) { return phase.size() < kFewestTimings; })) {
    // Not even a longer round has had its answers in time, so the load chokes the line, and frames with it.
    if (std::exchange(is_noisy_, true)) rested_at_ = std::max(rested_at_, now + kRestAfterChoking);
    return;
  }
  const double before = floor_ms(timings[kBefore]), after = floor_ms(timings[kAfter]);
  const Result result{load_, floor_ms(timings[kLoaded]) - (before + after) / 2, after - before};
  if (was_loaded || result.rise_ms >= kPlainRiseMs) judge(result);
}

void LineProbe::judge(Result result) {
  const bool is_plain = result.rise_ms >= kPlainRiseMs && load_ > kLeastLoad;
  // Unless an overrun is still draining, other traffic moved the floor, and could as well hide a rise.
  const double most_drift_ms = kMostDriftMs * std::max(load_ / kUsualLoad, 1.0);
  if (result.drift_ms < -most_drift_ms || (result.drift_ms > most_drift_ms && !is_plain)) {
    if (++spoilt_rounds_ > 1) outgrow_noise();
  } else if (is_plain) {
    overrun_ms_ = result.rise_ms;
    load_ = load_ * 0.5;
    results_.clear();
  } else if (is_rising()) {
    load_ = load_ * 2;
    results_.clear();
  } else {
    if (results_.size() == kMostResults) results_.pop_front();
    results_.push_back(result);
    if (results_.size() >= kFewestResults) weigh_results();
  }
}

// Fits the rises to the loads by least squares. Each figure is as it would be under the present load.
void LineProbe::weigh_results() {
  double weight = 0, mean = 0, squares = 0;
  for (const Result& result : results_) weight += std::pow(result.load / load_, 2);
  for (const Result& result : results_) mean += result.rise_ms * (result.load / load_) / weight;
  // A rise has three quarters of the variance of a drift.
  for (const auto& [load, rise, drift] : results_)
    squares += std::pow(rise - mean * (load / load_), 2) + 0.75 * drift * drift;
  const double noise = std::sqrt(squares / static_cast<double>(2 * results_.size() - 1));
  const double doubt = kDeviations * std::max(noise, kLeastNoiseMs) / std::sqrt(weight);
  const double on_fast_line = load_ / kFastLine * to_ms(kTransfersPath);
  const double telling = overrun_ms_ ? std::min(*overrun_ms_ * kShareOfOverrun, kMostDriftMs) : on_fast_line;
  const bool is_level = std::abs(mean) + doubt < telling;
  is_idle_ = is_level && results_.size() >= std::min(kFewestResults + spoilt_rounds_, kMostResults);
  const bool shows_queue = mean - doubt > telling;
  if (!is_level && !shows_queue) outgrow_noise();
}

// Rounds that were spoilt under a lighter load say little of this one.
void LineProbe::outgrow_noise() {
  is_noisy_ = true;
  if (overrun_ms_ || load_ > most_ * 0.75) return;
  load_ = std::min(load_ * 2, most_);
  if (load_ > kUsualLoad) spoilt_rounds_ /= 2;
}

}  // namespace tidemesh::guest
