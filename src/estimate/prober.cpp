#include "estimate/prober.h"

#include <algorithm>
#include <cmath>

namespace tidemesh {
namespace {

// How long a queue a measurement aims at. Jitter calls for more, and a shallow buffer allows less.
constexpr Duration kUsualSpread = 20ms;
constexpr Duration kLongestSpread = 50ms;
constexpr Duration kShortestSpread = 7ms;  // any less may be the host's own, or one Wi-Fi frame
constexpr double kWantedError = 0.05;
constexpr double kSignificant = 3;  // standard errors
constexpr int kMostProbes = 12;     // in a round

constexpr double kDatagrams = 25;
constexpr double kFewestDatagrams = 8;
constexpr double kSmallestBytes = 64;
constexpr double kLargestBytes = 1200;  // passes every path
constexpr double kLongestProbeBytes = 400'000;
// This costs an idle node 12 kbit/s, and shows a line that has shrunk to under 10 Mbit/s or so.
constexpr double kShrinkCheckBytes = 4000;

// Two checks fit in the 10 s that a node has to notice a change.
constexpr Duration kShrinkCheckEvery = 3500ms;
// A check sets off a measurement if it is off by this factor.
constexpr double kOff = 1.3;
// Checks for growth grow rarer as the estimate ages, and this much more slowly if the line has been better.
constexpr int kHope = 25;
constexpr Duration kShortestPause = 1s;
constexpr Duration kLongestPause = 30s;
constexpr Duration kProbation = 5s;
// Control traffic alone fills a slower line, so it never has room for a probe, and it has no camera to lose.
constexpr Rate kStarved = Rate::from_kbps(150);

// Padding to use up the burst allowance, and then enough datagrams to draw a line through.
std::vector<size_t> sizes_of(double burst_bytes, double bytes) {
  std::vector<size_t> sizes(static_cast<size_t>(burst_bytes / kLargestBytes), kLargestBytes);
  bytes += std::fmod(burst_bytes, kLargestBytes);
  const double size = std::clamp(bytes / kDatagrams, kSmallestBytes, kLargestBytes);
  sizes.insert(sizes.end(), static_cast<size_t>(std::max(bytes / size, kFewestDatagrams) + 0.5),
               static_cast<size_t>(size));
  return sizes;
}

bool is_vague(const LineEstimator& line) { return line.error() > kWantedError / 2; }

}  // namespace

std::vector<size_t> Prober::poll_probe(Instant now, LineEstimator& line, std::optional<Rate> cap) {
  if (line.is_draining()) return {};
  if (!round_) round_ = begin_round(now, line, cap);
  if (!round_ || round_->under_way || now < round_->next_at) return {};

  // A probe waits for room in the last second. Under a deep bucket a busy line may never have any, and only
  // the hope of a much better one is worth overfilling a second for.
  const double burst_bytes = round_->aim == Aim::check_shrink ? 0 : burst_bytes_;
  const double sent = line.passed().between(now - 1s, now) + burst_bytes;
  const bool fits_cap = !cap || sent + round_->bytes < cap->bytes_in(990ms);
  const bool fits_line = burst_bytes < line.rate().bytes_in(kLongestSpread) || !line.is_measured() ||
                         line.is_in_doubt(now) || sent < std::max(line.rate(), round_->shown).bytes_in(850ms);
  const bool overdue = now > round_->next_at + kShrinkCheckEvery;
  const bool worth_overfilling =
      line.rate() < kStarved ? overdue || round_->probes > 0 : overdue && line.rate() * kOff * kOff < best_;
  if (!fits_cap || !(fits_line || worth_overfilling)) {
    if (overdue) end_round(now, line, cap);
    return {};
  }
  round_->under_way = true;
  ++round_->probes;
  line.expect_queue(now, std::min(line.rate().time_for(round_->bytes), kUsualSpread));
  return sizes_of(burst_bytes, round_->bytes);
}

std::optional<Prober::Round> Prober::begin_round(Instant now, const LineEstimator& line,
                                                 std::optional<Rate> cap) {
  const Duration spread = std::max(spread_, kUsualSpread);
  const double whole = line.rate().bytes_in(spread);
  if (now >= growth_check_at_ && (line.is_measured() || !cap)) {
    const bool sure = line.is_measured() && !is_vague(line);
    return Round{sure ? Aim::check_growth : Aim::measure, sure && burst_bytes_ < whole ? whole / 2 : whole,
                 now};
  }
  if (now < shrink_check_at_) return std::nullopt;
  shrink_check_at_ = now + dithered(kShrinkCheckEvery);
  // A load that is too much for a shrunken line shows that by itself.
  const Rate load = line.passed().rate(now - 1s, now);
  if (load > line.rate() * 0.5 || load.bytes_in(kShortestSpread) > kShrinkCheckBytes) return std::nullopt;
  return Round{Aim::check_shrink, std::min(whole / 2, kShrinkCheckBytes), now};
}

void Prober::on_result(Instant now, std::span<const ProbeDatagram> probe, LineEstimator& line,
                       std::optional<Rate> cap) {
  if (!round_ || !round_->under_way) return;
  round_->under_way = false;
  const std::optional<Dispersion> seen = fit_dispersion(probe);
  const bool borne_out = seen && bears_out(*seen, line);
  if (borne_out && round_->aim == Aim::check_growth && !seen->overflowed)
    line.on_probe(now, {seen->rate(), seen->error_ms / seen->spread_ms});
  const bool goes_on = seen && !borne_out && measure(now, *seen, line, cap);
  // A starved line's round begins with a few hundred bytes, and needs more doublings to get through a bucket.
  const int most_probes = line.rate() < kStarved ? 2 * kMostProbes : kMostProbes;
  if (!goes_on || round_->probes >= most_probes) return end_round(now, line, cap);
  // A token bucket must fill again first, or what was meant to empty it would stand in the queue.
  const bool spread_out = seen->spread_ms >= to_ms(kShortestSpread);
  round_->next_at =
      now + 2 * (spread_out ? seen->rate() : std::max(line.rate(), best_)).time_for(burst_bytes_);
}

bool Prober::bears_out(const Dispersion& seen, const LineEstimator& line) const {
  const double expected_ms = to_ms(line.rate().time_for(seen.bytes));
  const bool slow = seen.spread_ms - kSignificant * seen.error_ms > std::max(expected_ms * kOff, 1.0);
  const bool fast = seen.spread_ms * kOff < expected_ms;
  if (round_->aim == Aim::check_growth) return !slow && !fast;
  return round_->aim == Aim::check_shrink && !slow;
}

bool Prober::measure(Instant now, const Dispersion& seen, LineEstimator& line, std::optional<Rate> cap) {
  const double sent_bytes = round_->bytes + (round_->aim == Aim::check_shrink ? 0 : burst_bytes_);
  round_->aim = Aim::measure;
  const Rate ceiling = std::min(cap.value_or(kFastest) * kOff, kFastest);
  const double longest = std::min(ceiling.bytes_in(kLongestSpread), kLongestProbeBytes);
  const bool spread_out = seen.spread_ms >= to_ms(kShortestSpread);
  const bool may_lengthen =
      !seen.overflowed && seen.spread_ms < to_ms(kLongestSpread) / kOff && round_->bytes < longest;
  const double error = seen.error_ms / seen.spread_ms;

  if (spread_out) {
    // A later probe of a round may find the bucket still partly empty.
    burst_bytes_ = std::max(seen.burst_bytes, round_->probes > 1 ? burst_bytes_ : 0);
    const bool good = error <= kWantedError || (!may_lengthen && error * kSignificant < 1);
    // Jitter is outgrown by doubling, but a line through too few points only needs them to be smaller.
    const bool jitter = !good && may_lengthen && error < 1;
    const Duration spread = from_ms(seen.spread_ms * (jitter ? 2 : 1));
    spread_ = jitter || good ? std::clamp(spread, kUsualSpread, kLongestSpread) : kUsualSpread;
    if (error <= kWantedError / 2) spread_ = kUsualSpread;
    round_->bytes = std::min(seen.rate().bytes_in(spread_), longest);
    if (good) round_->shown = seen.rate();
    return !good || report(now, {seen.rate(), error}, line, cap);
  }
  if (may_lengthen) {
    // Until some queue shows, a bucket may be hiding a slow line, which a bold step would flood.
    const bool some_queue = seen.spread_ms > kSignificant * seen.error_ms && seen.spread_ms > 1;
    const double step = some_queue ? 2 * round_->bytes : std::max(round_->bytes, sent_bytes / 2);
    round_->bytes = std::min(round_->bytes + step, longest);
    return true;
  }
  if (!seen.overflowed) return report(now, {ceiling, 0}, line, cap);
  // A policer drops without queueing, so only real traffic can tell what it lets through. A busy node tries
  // more until that has once been too much.
  const bool busy = line.passed().rate(now - 1s, now) > line.rate() * 0.5;
  const bool flat = seen.spread_ms + seen.error_ms < to_ms(kShortestSpread) / 2;
  if (cap || has_been_cut_ || !busy || !flat) return false;
  const RateSample more{line.rate() * kOff, 0};
  return report(now, more, line, cap) && report(now, more, line, cap);
}

// Whether another probe is needed.
bool Prober::report(Instant now, RateSample sample, LineEstimator& line, std::optional<Rate> cap) {
  const auto reaches_cap = [&] { return cap && sample.rate * (1 + 2 * sample.error + kWantedError) > *cap; };
  if (!line.is_measured() && reaches_cap()) return false;
  const Rate before = line.rate();
  if (!line.on_probe(now, sample)) return true;
  if (line.changed_at() == now && line.rate() > before) {
    raised_at_ = line.is_shared(now) ? kLongAgo : now;
    if (reaches_cap()) line.assume(*cap);
  }
  return false;
}

void Prober::end_round(Instant now, const LineEstimator& line, std::optional<Rate> cap) {
  const bool only_checked_shrink = round_->aim == Aim::check_shrink;
  round_.reset();
  if (only_checked_shrink) return;
  if (line.is_measured()) best_ = std::max(best_, line.rate());
  const bool has_been_better = line.rate() * kOff < cap.value_or(best_) || (cap && line.rate() < *cap);
  const Duration age = line.is_measured() ? now - line.changed_at() : 0s;
  const Duration pause = std::clamp(has_been_better ? age / kHope : age, kShortestPause, kLongestPause);
  growth_check_at_ = now + dithered(std::max(pause, distrust_.wait()));
  shrink_check_at_ = now + dithered(kShrinkCheckEvery);
}

// So that the members of a meeting that began together do not probe together.
Duration Prober::dithered(Duration pause) { return from_ms(to_ms(pause) * random_.between(0.8, 1.1)); }

void Prober::on_cut(Instant now) {
  has_been_cut_ = true;
  round_.reset();
  if (raised_at_ != kLongAgo) now - raised_at_ < kProbation ? distrust_.lengthen() : distrust_.reset();
  raised_at_ = kLongAgo;
  growth_check_at_ = distrust_.is_lengthened() ? now + distrust_.wait() : now;
}

}  // namespace tidemesh
