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
constexpr Rate kFirstLoad = LineProbe::kMostLoad * 0.25;
constexpr Rate kLeastLoad = LineProbe::kMostLoad * 0.1;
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

// The mean of the lowest quarter, which neither a stall nor a key frame moves.
double floor_ms(std::vector<Duration>& timings) {
  std::ranges::sort(timings);
  const ptrdiff_t count = std::ssize(timings) / 4;
  return to_ms(std::reduce(timings.begin(), timings.begin() + count) / count);
}

}  // namespace

Instant LineProbe::Round::start_of(int phase) const { return begun_at + phase * (kPhase + lead); }

Instant LineProbe::Round::end_of(int phase) const { return start_of(phase) + kPhase; }

void LineProbe::begin(Instant now, Duration rtt, Rate most) {
  most_ = std::min(most, kMostLoad);
  load_ = std::min(rounds_++ == 0 ? kFirstLoad : load_, most_);
  round_ = Round{now, rtt, kTransfersPath + (is_rising() ? 0ms : rtt), now};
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

void LineProbe::review(Instant now) {
  if (!round_ || now < round_->end_of(kAfter) + round_->rtt) return;
  auto timings = std::move(round_->timings);
  round_.reset();
  rested_at_ =
      rounds_ < kQuickRounds ? now : now + 1s * (1 << std::min(rounds_ - kQuickRounds, kMostDoublings));
  if (std::ranges::any_of(timings, [](const auto& phase) { return phase.size() < kFewestTimings; })) return;
  const double before = floor_ms(timings[kBefore]), after = floor_ms(timings[kAfter]);
  judge({floor_ms(timings[kLoaded]) - (before + after) / 2, after - before});
}

void LineProbe::judge(Result result) {
  const bool is_plain = result.rise_ms >= kPlainRiseMs && load_ > kLeastLoad;
  // Unless an overrun is still draining, other traffic moved the floor, and could as well hide a rise.
  if (result.drift_ms < -kMostDriftMs || (result.drift_ms > kMostDriftMs && !is_plain)) {
    ++spoilt_rounds_;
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
    is_idle_ = shows_no_queue();
  }
}

bool LineProbe::shows_no_queue() const {
  if (results_.size() < std::min(kFewestResults + spoilt_rounds_, kMostResults)) return false;
  const auto count = static_cast<double>(results_.size());
  double mean = 0, squares = 0;
  for (const Result& result : results_) mean += result.rise_ms / count;
  // A rise has three quarters of the variance of a drift.
  for (const auto& [rise, drift] : results_) squares += (rise - mean) * (rise - mean) + 0.75 * drift * drift;
  const double noise = std::max(std::sqrt(squares / (2 * count - 1)), kLeastNoiseMs);
  const double telling = overrun_ms_ ? std::min(*overrun_ms_ * kShareOfOverrun, kMostDriftMs)
                                     : load_ / kFastLine * to_ms(kTransfersPath);
  return std::abs(mean) + kDeviations * noise / std::sqrt(count) < telling;
}

}  // namespace tidemesh::guest
