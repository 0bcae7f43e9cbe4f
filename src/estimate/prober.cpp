#include "estimate/prober.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/datagram.h"

namespace tidemesh {
namespace {

// How long a queue a measurement aims at. Jitter calls for more, and a shallow buffer allows less.
constexpr Duration kUsualSpread = 20ms;
constexpr Duration kLongestSpread = 50ms;
constexpr Duration kShortestSpread = 7ms;  // any less may be the host's own, or one Wi-Fi frame
constexpr double kWantedError = 0.05;
constexpr double kErrorOfAShortQueue = 0.15;  // that is all that the buffer holds
// A check's error rests on few points, and a run of lucky ones must not walk the estimate up.
constexpr double kCheckIsVaguer = 2;
constexpr double kSignificant = 3;  // standard errors
constexpr int kMostQueues = 8;      // in a round
constexpr int kMostProbes = 24;
constexpr int kMostLost = 2;
constexpr int kShorterAfterLoss = 4;

constexpr double kDatagrams = 25;
constexpr double kFewestDatagrams = 8;
constexpr double kSmallestBytes = 64;
constexpr double kLargestBytes = 1200;  // passes every path
constexpr double kLongestProbeBytes = 400'000;
// This costs an idle node 12 kbit/s, and shows a line that has shrunk to under 10 Mbit/s or so.
constexpr double kShrinkCheckBytes = 4000;
// A busier node's check is long enough to show a line with less than this many times its load.
constexpr double kLoadMayGrow = 3;
// A cap must have room for a probe, and for the shorter ones before it.
constexpr Duration kLongestUnderCap = 350ms;
constexpr double kErrorOfARefill = 0.05;
constexpr Duration kShallowestBuffer = 10ms;
constexpr int kNearlyEmpty = 8;  // times less than has passed before
constexpr double kStepDown = 0.85;
constexpr int kShallowProbes = 3;
constexpr double kErrorOfAGuess = 0.2;

// Two checks fit in the 10 s that a node has to notice a change.
constexpr Duration kShrinkCheckEvery = 3500ms;
// A check sets off a measurement if it is off by this factor.
constexpr double kOff = 1.3;
// After a smaller fall, the earlier rate leaves a busy node no room for probes.
constexpr double kDeepFall = 2;
// Checks for growth grow rarer as the estimate ages, and this much more slowly if the line has been better.
constexpr int kHope = 25;
constexpr Duration kShortestPause = 1s;
constexpr Duration kLongestPause = 30s;
constexpr Duration kUsedOfASecond = 820ms;  // by a probe and all before it, which leaves the pace free
constexpr Duration kShortestPart = 200ms;   // of a probe that has to leave in parts
constexpr Duration kOutweighsLoad = 250ms;  // a longer probe's losses would pass for the load's
constexpr Duration kProbation = 5s;
constexpr Duration kVerdictTakes = 2500ms;  // a probe would hide that a delay keeps still
constexpr Duration kLastLook = 300ms;       // before the leeway ends
// A line that is told wrongly is overrun by no more than this before the first probe is back.
constexpr Rate kUnseenPace = Rate::from_kbps(3000);
// A node with nobody to probe may still have guests to serve, and does not wait for longer.
constexpr Duration kLookBeginsWithin = 1500ms;
// Until a line has been measured, only so short a probe is sure to do no harm.
constexpr double kHarmlessBytes = 10'000;

// Lulls: see journal/bug-starved-after-a-dip.md. Those in the first group are shares of a second of the line.
constexpr double kPaceAndProbe = 0.88;
constexpr Duration kUsedAfterLull = 930ms;
constexpr Duration kLongestAfterLull = 450ms;
constexpr Duration kTellingLull = 300ms;

constexpr double kPlainlyLess = 0.65;  // than a lull has saved up
constexpr Duration kLongestLull = 1500ms;
// Each lull costs frames, so they grow rarer as the estimate ages.
constexpr Duration kLeastBetweenLulls = 5s;

// Padding to use up the burst allowance, and then enough datagrams to draw a line through.
std::vector<size_t> sizes_of(double burst_bytes, double bytes) {
  std::vector<size_t> sizes(static_cast<size_t>(burst_bytes / kLargestBytes), kLargestBytes);
  bytes += std::fmod(burst_bytes, kLargestBytes);
  const double size = std::clamp(bytes / kDatagrams, kSmallestBytes, kLargestBytes);
  sizes.insert(sizes.end(), static_cast<size_t>(std::max(bytes / size, kFewestDatagrams) + 0.5),
               static_cast<size_t>(size));
  return sizes;
}

Bucket::Mark mark_of(Instant now, const LineEstimator& line) { return {now, line.passed().total()}; }

bool shows_queue(const Dispersion& seen) {
  return seen.spread_ms > kSignificant * seen.error_ms && seen.spread_ms > 1 &&
         seen.rate() < Prober::kFastest;
}

// A burst that meets no queue proves nothing unless it is longer than any bucket.
double longest_probe(const LineEstimator& line, std::optional<Rate> cap) {
  if (!cap) return kLongestProbeBytes;
  const Rate room = line.is_measured() ? *cap - line.rate() : *cap;
  return std::min(std::max(room.bytes_in(kLongestUnderCap), (*cap * kOff).bytes_in(kLongestSpread)),
                  kLongestProbeBytes);
}

// The bytes of a probe that empties the bucket. Nothing if a lull cannot save up for so many.
std::optional<double> probe_through(const Bucket& bucket, const LineEstimator& line) {
  const double bytes = bucket.most_depth() + kFewestDatagrams * kSmallestBytes;
  return bytes < line.rate().bytes_in(kLongestAfterLull) ? std::optional{bytes} : std::nullopt;
}

bool is_vague(const LineEstimator& line) { return line.error() > kWantedError / 2; }

}  // namespace

std::vector<size_t> Prober::poll_probe(Instant now, LineEstimator& line, std::optional<Rate> cap) {
  if (std::exchange(cap_changed_, false)) {
    leeway_.open(now);
    leeway_.lengthen();
    round_.reset();
    growth_check_at_ = now;
  }
  if (line.is_draining()) {
    bucket_.on_empty(mark_of(now, line));
    return {};
  }
  if (cut_at_ != kNever) weigh_cut(std::exchange(cut_at_, kNever), line);
  follow_estimate(now, line);
  if (line.is_shared(now)) bucket_.on_shared();
  if (line.queue() > kUsualSpread) bucket_.on_empty(mark_of(now, line));
  if (!round_) round_ = begin_round(now, line, cap);
  if (!round_ || round_->under_way) return {};
  if (round_->probes == 0 && round_->lull_bytes == 0) begin_lull(now, line);
  if (round_->probes == 0 && round_->lull_bytes > 0) return probe_after_lull(now, line, cap);

  // Too high an estimate reckons with tokens that are not there, which leaves no room to refute it.
  const bool unpadded = round_->probes == 0 && is_vague(line) && now > round_->ready_at + 1s;
  const double tokens = unpadded ? 0 : bucket_.tokens(mark_of(now, line), round_->hint.value_or(line.rate()));
  const double room =
      before_fall_ ? before_fall_->bytes_in(kUsedOfASecond) - line.passed().between(now - 1s, now) : HUGE_VAL;
  const double bytes = std::min(tokens + round_->bytes, room);
  const bool held_back = bytes < tokens + round_->bytes;
  if ((held_back && bytes < before_fall_->bytes_in(kShortestPart)) ||
      (cap && !fits_cap(now, line, bytes, *cap)) || !has_room(now, line, bytes, cap.has_value())) {
    round_->caution.reset();
    // On a starved line, only the lull that begins a round makes room.
    if (now > round_->ready_at + kShrinkCheckEvery || is_lull_due(now, line)) end_round(now, line, cap);
    return {};
  }
  round_->bytes = std::min(round_->bytes, bytes);
  round_->held_back = round_->held_back || held_back;
  if (round_->flat_from == kNever) round_->flat_bytes = line.passed().total() + tokens;
  const double padding = held_back ? bytes - round_->bytes : tokens;
  return launch(now, line, cap, padding);
}

// A line has fallen under what the node's own camera needs, and no second has room to get through its bucket.
bool Prober::is_starved(Instant now, const LineEstimator& line) const {
  return line.is_measured() && !is_vague(line) && line.rate() < reserved_ && has_been_better(line) &&
         !line.is_shared(now) &&
         load(now, line).bytes_in(1s) + bucket_.most_depth() > line.rate().bytes_in(kUsedOfASecond);
}

// The first lull after a fall shows what the bucket really holds: a stall may have passed for one. If that is
// little, later lulls make room for a probe that only a better line would let through.
void Prober::begin_lull(Instant now, const LineEstimator& line) {
  if (bucket_.depth() < kMaxDatagramBytes || !is_starved(now, line)) return;
  // The leeway's last look must not be held up.
  const bool is_first =
      lull_at_ == kLongAgo && leeway_.is_open(now) == leeway_.is_open(now + 2 * kLongestLull);
  if (!is_first && !is_lull_due(now, line)) return;
  round_->bytes = probe_through(bucket_, line).value_or(round_->bytes);
  round_->lull_bytes = std::max(round_->bytes, is_first ? line.rate().bytes_in(kTellingLull) : 0);
  lull_at_ = now;
}

bool Prober::is_lull_due(Instant now, const LineEstimator& line) const {
  const Duration pause = std::clamp((now - line.changed_at()) / 3, kLeastBetweenLulls, kLongestPause);
  return was_emptied_after_lull_ && !leeway_.is_open(now) && now > lull_at_ + pause &&
         bucket_.depth() >= kMaxDatagramBytes && is_starved(now, line) && probe_through(bucket_, line);
}

std::vector<size_t> Prober::probe_after_lull(Instant now, LineEstimator& line, std::optional<Rate> cap) {
  if (line.passed().between(now - 1s, now) + round_->lull_bytes < line.rate().bytes_in(kUsedAfterLull) &&
      (!cap || fits_cap(now, line, round_->bytes, *cap))) {
    round_->flat_bytes = line.passed().total();
    return launch(now, line, cap, 0);
  }
  if (now > lull_at_ + kLongestLull) end_round(now, line, cap);
  return {};
}

std::optional<Rate> Prober::pace_in_lull(Instant now, Rate line) const {
  // The node may have no leave to probe, and is then not polled.
  if (!round_ || round_->lull_bytes == 0 || round_->probes > 0 || now > lull_at_ + kLongestLull)
    return std::nullopt;
  return line * kPaceAndProbe - Rate::of(round_->lull_bytes, 1s);
}

std::vector<size_t> Prober::launch(Instant now, LineEstimator& line, std::optional<Rate> cap,
                                   double padding) {
  const double bytes = padding + round_->bytes;
  round_->under_way = true;
  round_->most = cap;
  round_->left = mark_of(now, line);
  ++round_->probes;
  if (bytes > load(now, line).bytes_in(kOutweighsLoad)) line.expect_loss(now);
  probed_.add(now, static_cast<size_t>(bytes));
  line.expect_queue(now, std::min(line.rate().time_for(round_->bytes), kUsualSpread));
  return sizes_of(padding, round_->bytes);
}

std::optional<Rate> Prober::caution_before_look(Instant now) const {
  const bool due = !has_looked_ && !round_ && now < started_at_ + kLookBeginsWithin;
  return due ? std::optional{kUnseenPace} : std::nullopt;
}

void Prober::on_adopted(Instant now, const LineEstimator& line) {
  round_.reset();
  follow_estimate(now, line);
}

void Prober::follow_estimate(Instant now, const LineEstimator& line) {
  if (sure_ && line.rate() * kDeepFall < *sure_) before_fall_ = std::exchange(sure_, std::nullopt);
  if (before_fall_ && line.rate() * kDeepFall >= *before_fall_) before_fall_.reset();
  if (line.is_measured() && !is_vague(line)) sure_ = line.rate();
  if (!has_been_better(line) || line.rate() >= reserved_) {
    lull_at_ = kLongAgo;
    was_emptied_after_lull_ = false;
  }
  if (!line.is_measured()) sure_ = before_fall_ = std::nullopt;
  // While a line is still being found, a lower figure is no change, and buys no more time.
  if (!leeway_.is_open(now) && !line.is_measured()) settled_ = line.rate();
}

// Whether more has passed without a queue than the bucket and the fallen line could have let through.
bool Prober::outran_fall(const LineEstimator& line, double sent_bytes) const {
  const Bucket::Mark left = round_->left;
  return before_fall_ && round_->held_back && !round_->knee &&
         left.sent + sent_bytes - round_->flat_bytes >
             (line.rate() * kOff).bytes_in(left.at - round_->flat_from) +
                 before_fall_->bytes_in(kShortestPart);
}

// A node that has just restarted may have used its whole cap until then, and has no record of that.
bool Prober::fits_cap(Instant now, const LineEstimator& line, double bytes, Rate cap) const {
  const Duration unrecorded = started_at_ + 1s - now;
  const double before = unrecorded > 0s ? cap.bytes_in(unrecorded) + kWideDatagramBytes : 0;
  return before + line.passed().between(now - 1s, now) + bytes < cap.bytes_in(990ms);
}

// A probe or a key frame can cause a small cut, which is no change, and buys no time.
void Prober::weigh_cut(Instant at, const LineEstimator& line) {
  const Instant earlier = std::exchange(weighed_cut_at_, at);
  const Instant earlier_ended = std::exchange(weighed_cuts_ended_at_, last_cut_at_);
  if (!has_fallen(line)) return leeway_.put_off_retry(at);
  settled_.reset();
  // The change dates from a cut just before, which was wrongly undone or fell short.
  leeway_.open(at < earlier_ended + kVerdictTakes ? earlier : at);
  growth_check_at_ = std::min(growth_check_at_, leeway_.until() - kLastLook);
}

// A probe waits for room in the last second. Under a deep bucket there may never be any, and only the hope of
// a better line is worth overfilling a second for.
bool Prober::has_room(Instant now, const LineEstimator& line, double bytes, bool capped) {
  if (round_->overfills) return true;
  const Rate rate = std::max(line.rate(), round_->shown);
  if (line.is_measured()) {
    const double sent = line.passed().between(now - 1s, now);
    if (sent + bytes < rate.bytes_in(kUsedOfASecond) || bytes < rate.bytes_in(kLongestSpread)) return true;
    // The line has changed, so there is time again to find what it is. But a bucket may just be deeper than
    // it seemed.
    const bool plain = bucket_.is_sounded() && !has_bucket();
    if (round_->surprised && (has_been_better(line) || plain)) return round_->overfills = true;
    // Loss with no queue may be the path's own, and only a probe can undo a cut for it.
    if (line.is_only_cut() && !line.was_cut_for_queue() && has_been_better(line))
      return round_->overfills = true;
    const bool unsure = is_vague(line) || (round_->surprised && !has_been_cut_);
    if (!has_been_better(line) && !line.is_only_cut() && !(unsure && leeway_.is_open(now))) return false;
  } else if (capped || bytes < kHarmlessBytes) {
    return capped || leeway_.is_open(now) || probed_.between(now - 1s, now) + bytes < kHarmlessBytes;
  }
  return round_->overfills = leeway_.take(now) || !has_looked_;
}

Rate Prober::load(Instant now, const LineEstimator& line) const {
  return line.passed().rate(now - 1s, now) - probed_.rate(now - 1s, now);
}

bool Prober::has_fallen(const LineEstimator& line) const {
  return settled_ && line.rate() * kOff * kOff < *settled_;
}

bool Prober::has_bucket() const { return bucket_.depth() > kShrinkCheckBytes; }

bool Prober::has_been_better(const LineEstimator& line) const { return line.rate() * kOff < best_; }

std::optional<Prober::Round> Prober::begin_round(Instant now, const LineEstimator& line,
                                                 std::optional<Rate> cap) {
  const double whole = line.rate().bytes_in(std::max(spread_, kUsualSpread));
  if (now >= growth_check_at_ && (line.is_measured() || !cap || line.is_disputed())) {
    const bool sure = line.is_measured() && !is_vague(line);
    return Round{sure ? Aim::check_growth : Aim::measure, sure && bucket_.depth() < whole ? whole / 2 : whole,
                 now};
  }
  if (!has_looked_ && cap) {
    return Round{.aim = Aim::find_bucket,
                 .bytes = std::min(whole / 2, kShrinkCheckBytes),
                 .ready_at = now,
                 .caution = kUnseenPace};
  }
  if (now < shrink_check_at_) return std::nullopt;
  // A load that is too much for a shrunken line shows that by itself, unless its queue passes for another's.
  const Rate load = line.passed().rate(now - 1s, now);
  shrink_check_at_ =
      now + dithered(has_bucket() && !line.is_shared(now) ? 2 * kShrinkCheckEvery : kShrinkCheckEvery);
  if (load > line.rate() * 0.5 && !line.is_shared(now)) return std::nullopt;
  const double for_load = std::max((load * kLoadMayGrow).bytes_in(kShortestSpread), kShrinkCheckBytes);
  // A bucket's depth is known only roughly, and the probe must reach beyond it.
  return Round{Aim::check_shrink, std::min(whole / 2, std::max(for_load, bucket_.depth() / 4)), now};
}

void Prober::on_result(Instant now, std::span<const ProbeDatagram> probe, LineEstimator& line,
                       std::optional<Rate> cap) {
  if (!round_ || !round_->under_way) return;
  round_->under_way = false;
  round_->ready_at = now;
  const bool goes_on = weigh(now, probe, line, cap);
  if (goes_on && round_->queued < kMostQueues && round_->probes < kMostProbes) return;
  // Probes that outran a remembered figure have refuted it, even if they could not measure the line.
  const bool refuted = remembered_ && cap && round_->aim == Aim::measure && round_->flat_from != kNever;
  end_round(now, line, cap);
  if (!refuted) return;
  line.assume(*cap);
  remembered_ = has_looked_ = false;
}

bool Prober::weigh(Instant now, std::span<const ProbeDatagram> probe, LineEstimator& line,
                   std::optional<Rate> cap) {
  const std::optional<Dispersion> seen = fit_dispersion(probe);
  const std::optional<double> passed = bytes_before_overflow(probe);
  const double sent_bytes = bytes_of(probe);
  round_->overflowed = round_->overflowed || passed;
  const bool spread_out = seen && can_measure_by(*seen, line);
  round_->queued += spread_out || passed;
  most_passed_ = std::max(most_passed_, passed.value_or(seen ? seen->burst_bytes + seen->bytes : 0));

  if (passed && !(spread_out && seen->error_ms * kSignificant < seen->spread_ms)) {
    const bool flat = seen && seen->spread_ms + seen->error_ms < to_ms(kShortestSpread) / 2;
    return follow_overflow(now, *passed, sent_bytes, flat, line, cap);
  }
  if (!seen) {
    // Too much of it was lost. To begin again later would leave a figure untested, and take longer.
    const bool wanted = round_->aim == Aim::measure || round_->aim == Aim::find_bucket;
    // On a very thin line its own queue may have held up the reports.
    if (round_->aim == Aim::measure && !line.is_measured() && !cap)
      round_->bytes = std::max(round_->bytes / kShorterAfterLoss, kFewestDatagrams * kSmallestBytes);
    return wanted && sent_bytes < kHarmlessBytes && ++round_->lost <= kMostLost;
  }

  // Until the first look is over, the node keeps to half of what it has shown, as in a drain.
  if (!has_looked_ && cap)
    round_->caution =
        Rate::of(seen->bytes, from_ms(std::max(seen->spread_ms, 0.0) + seen->error_ms) + 1us) * 0.5;
  // A queue too short to measure by still shows where the bucket ends.
  const bool at_the_cap =
      round_->aim == Aim::find_bucket && shows_queue(*seen) && seen->rate() < line.rate() * kOff;
  if (spread_out || at_the_cap) {
    note_queue(seen->burst_bytes, seen->bytes, sent_bytes, seen->rate(), line);
  } else if (round_->lull_bytes > 0 && !was_emptied_after_lull_) {
    return false;  // the bucket may be as deep as it seemed, or deeper
  } else {
    round_->flat_from = std::min(round_->flat_from, round_->left.at);
    if (round_->aim == Aim::find_bucket) return !seen->overflowed && lengthen(*seen, sent_bytes, line);
  }
  if (bears_out(*seen, line)) {
    remembered_ = remembered_ && !spread_out;
    if (round_->aim == Aim::find_bucket) settled_ = line.rate();
    if (round_->aim == Aim::check_growth && !seen->overflowed)
      line.on_probe(now, {seen->rate(), kCheckIsVaguer * seen->error_ms / seen->spread_ms});
    return false;
  }
  round_->aim = Aim::measure;
  if (spread_out) return measure(now, *seen, line, cap);
  if (seen->overflowed) return false;
  if (outran_fall(line, sent_bytes)) {
    const RateSample earlier{*before_fall_, 0};
    return report(now, earlier, line, cap) && report(now, earlier, line, cap);
  }
  round_->surprised = round_->surprised || bucket_.rules_out(sent_bytes);
  if (lengthen(*seen, sent_bytes, line)) return true;
  return report(now, {std::min(cap.value_or(kFastest) * kOff, kFastest), 0}, line, cap);
}

// A shallow buffer holds only a short queue. That may be the host's own, so it never shows that the line is
// better than it has been.
bool Prober::can_measure_by(const Dispersion& seen, const LineEstimator& line) const {
  if (seen.spread_ms >= to_ms(kShortestSpread)) return true;
  return (round_->overflowed || has_been_better(line)) && shows_queue(seen) &&
         seen.error_ms < seen.spread_ms * (round_->overflowed ? kErrorOfAShortQueue : kWantedError) &&
         seen.rate() < std::max(best_, line.rate()) * kOff;
}

// `rate` is nothing if the queue was too short to tell it.
void Prober::note_queue(double passed, double queued, double sent_bytes, std::optional<Rate> rate,
                        const LineEstimator& line) {
  const Bucket::Mark left = round_->left;
  // Another's transfer keeps a bucket empty, and so does the node's own traffic on a line that has shrunk.
  const bool undisturbed = !line.is_shared(left.at) && rate && (!has_looked_ || *rate * kOff > line.rate());
  if (undisturbed && !round_->knee) bucket_.on_knee(left, passed, *rate);
  if (undisturbed && round_->probes == 1 && passed < round_->lull_bytes * kPlainlyLess &&
      !std::exchange(was_emptied_after_lull_, true))
    bucket_.holds_at_most(passed);
  bucket_.holds_at_least(passed);
  if (!round_->knee) round_->knee = {left.at, passed};
  if (rate) round_->hint = rate;
  // The shorter probes before it came out of the same bucket.
  if (const auto [at, bytes] = *round_->knee; rate && round_->flat_from < at) {
    const double used = used_up(std::max(round_->flat_from, left.at - 1500ms), at, line.passed(), *rate);
    if (bytes + used > kShrinkCheckBytes) bucket_.holds_at_least(bytes + used);
  }
  // What the buffer had no room for took no tokens.
  bucket_.on_empty({left.at, left.sent + sent_bytes - queued});
}

bool Prober::bears_out(const Dispersion& seen, const LineEstimator& line) const {
  const double expected_ms = to_ms(line.rate().time_for(seen.bytes));
  const bool slow = seen.spread_ms - kSignificant * seen.error_ms > std::max(expected_ms * kOff, 1.0);
  const bool fast = seen.spread_ms * kOff < expected_ms;
  if (round_->aim == Aim::check_growth) return !slow && !fast;
  // A cap that has never been borne out gets no benefit of the doubt.
  if (round_->aim == Aim::find_bucket) return seen.spread_ms < expected_ms * kOff;
  return round_->aim == Aim::check_shrink && !slow;
}

bool Prober::measure(Instant now, const Dispersion& seen, LineEstimator& line, std::optional<Rate> cap) {
  const double longest =
      std::min((cap.value_or(kFastest) * kOff).bytes_in(kLongestSpread), kLongestProbeBytes);
  const bool shallow = round_->overflowed && seen.spread_ms < to_ms(kShortestSpread);
  const bool may_lengthen = !seen.overflowed && !shallow && seen.spread_ms < to_ms(kLongestSpread) / kOff &&
                            round_->bytes < longest;
  const double error = seen.error_ms / seen.spread_ms;
  const bool good = error <= kWantedError || (!may_lengthen && error * kSignificant < 1);
  // Jitter is outgrown by doubling, but a line through too few points only needs them to be smaller.
  const bool jitter = !good && may_lengthen && error < 1;
  const Duration spread = from_ms(seen.spread_ms * (jitter ? 2 : 1));
  spread_ = jitter || good ? std::clamp(spread, kUsualSpread, kLongestSpread) : kUsualSpread;
  if (error <= kWantedError / 2) spread_ = kUsualSpread;
  round_->bytes = shallow ? seen.bytes : std::min(seen.rate().bytes_in(spread_), longest);
  if (good) round_->shown = seen.rate();
  return !good || report(now, {seen.rate(), error}, line, cap);
}

// False if the probe is as long as it may be.
bool Prober::lengthen(const Dispersion& seen, double sent_bytes, const LineEstimator& line) {
  const double longest = longest_probe(line, round_->most);
  if (round_->bytes >= longest) return false;
  // Until some queue shows, a bucket may be hiding a slow line, which a bold step would flood.
  const bool near_its_end = bucket_.is_sounded() && !bucket_.rules_out(sent_bytes);
  const double step = shows_queue(seen) ? 2 * round_->bytes
                      : near_its_end
                          ? round_->bytes
                          : std::max({round_->bytes, sent_bytes / 2,
                                      std::min(3 * round_->bytes, kShrinkCheckBytes - round_->bytes)});
  round_->bytes = std::min(round_->bytes + step, longest);
  return true;
}

// The buffer is too shallow to draw a line through what it held, or there is none.
bool Prober::follow_overflow(Instant now, double passed, double sent_bytes, bool flat, LineEstimator& line,
                             std::optional<Rate> cap) {
  // A bucket that is always empty, with no queue behind it, is a policer that the node's own load overruns.
  const bool busy = load(now, line) > line.rate() * 0.5;
  if (busy && passed < most_passed_ / kNearlyEmpty && line.queue() < kShortestSpread) {
    const RateSample less{line.rate() * kStepDown, kErrorOfARefill};
    return round_->queued == 1 || (report(now, less, line, cap) && report(now, less, line, cap));
  }
  const Bucket::Mark left = round_->left;
  const std::optional<Rate> refill = round_->queued > 1 ? bucket_.refill_rate(left, passed) : std::nullopt;
  if (passed < kFewestDatagrams * kLargestBytes && !refill && bucket_.depth() < kHarmlessBytes) {
    // Jitter can hide so short a queue for good. Its length is then all that there is to go on.
    round_->shallow += passed > most_passed_ / 2;
    const RateSample guess{Rate::of(most_passed_, kShallowestBuffer), kErrorOfAGuess};
    if (round_->shallow >= kShallowProbes && !line.is_measured() && guess.rate < line.rate())
      return report(now, guess, line, cap) && report(now, guess, line, cap);
    // Smaller datagrams are more points.
    const double smaller = std::max(passed, kFewestDatagrams * kSmallestBytes);
    round_->aim = Aim::measure;
    const bool was_longer = std::exchange(round_->bytes, smaller) > smaller * kOff;
    return was_longer || !line.is_measured();
  }
  note_queue(passed, 0, sent_bytes, refill, line);
  if (refill) {
    round_->aim = Aim::measure;
    round_->bytes = refill->bytes_in(2 * kLongestSpread) + kFewestDatagrams * kLargestBytes;
    return report(now, {*refill, kErrorOfARefill}, line, cap);
  }
  // The bucket is empty now, so the next probe shows how fast it fills, unless that is very fast.
  if (round_->queued == 1) {
    round_->aim = Aim::measure;
    round_->bytes = passed;
    return true;
  }
  // Then only real traffic can tell what it lets through. A busy node tries more until that has once been too
  // much.
  if (cap || has_been_cut_ || !busy || !flat) return false;
  const RateSample more{line.rate() * kOff, 0};
  return report(now, more, line, cap) && report(now, more, line, cap);
}

// Whether another probe is needed.
bool Prober::report(Instant now, RateSample sample, LineEstimator& line, std::optional<Rate> cap) {
  const auto reaches_cap = [&] { return cap && sample.rate * (1 + 2 * sample.error + kWantedError) > *cap; };
  if (!line.is_measured() && reaches_cap()) {
    line.end_dispute();
    return false;
  }
  const Rate before = line.rate();
  if (!line.on_probe(now, sample)) return true;
  remembered_ = false;
  if (line.changed_at() != now) return false;
  if (line.rate() > before) {
    settled_ = line.rate();
    raised_at_ = line.is_shared(now) ? kLongAgo : now;
    if (reaches_cap()) line.assume(*cap);
  } else if (has_fallen(line) && line.rate() < reserved_) {
    // The line may have shrunk some seconds ago. Only the node's own camera is worth the risk of being late.
    settled_.reset();
    leeway_.open(now);
  }
  return false;
}

void Prober::end_round(Instant now, const LineEstimator& line, std::optional<Rate> cap) {
  const bool only_checked_shrink = round_->aim == Aim::check_shrink;
  // Probes that were held back and found nothing must not leave the estimate low for good.
  if (round_->held_back && !round_->knee) before_fall_.reset();
  round_.reset();
  has_looked_ = true;
  if (line.is_measured() || cap) best_ = std::max(best_, line.rate());
  if (line.is_measured() && (!is_vague(line) || (!leeway_.is_open(now) && !line.is_only_cut())))
    settled_ = line.rate();
  if (only_checked_shrink) return;
  const bool hopeful = has_been_better(line) || (cap && line.rate() < *cap);
  const Duration age = line.is_measured() && !line.is_disputed() ? now - line.changed_at() : 0s;
  const Duration pause = std::clamp(hopeful ? age / kHope : age, kShortestPause, kLongestPause);
  growth_check_at_ = now + dithered(std::max(pause, distrust_.wait()));
  if (line.rate() < reserved_ && leeway_.is_open(now)) leeway_.lengthen();
  // One last look, while it is still allowed.
  if (const Instant last = leeway_.until() - kLastLook; has_been_better(line) && now < last)
    growth_check_at_ = std::min(growth_check_at_, last);
  shrink_check_at_ = now + dithered(kShrinkCheckEvery);
}

// So that the members of a meeting that began together do not probe together.
Duration Prober::dithered(Duration pause) { return from_ms(to_ms(pause) * random_.between(0.8, 1.1)); }

void Prober::on_cut(Instant now) {
  cut_at_ = std::min(cut_at_, now);
  last_cut_at_ = now;
  has_been_cut_ = true;
  remembered_ = false;
  most_passed_ = 0;
  round_.reset();
  if (raised_at_ != kLongAgo) now - raised_at_ < kProbation ? distrust_.lengthen() : distrust_.reset();
  raised_at_ = kLongAgo;
  growth_check_at_ = distrust_.is_lengthened() ? now + distrust_.wait() : now;
  // If the queue is put down to another's transfer, that is tested too.
  shrink_check_at_ = now + kVerdictTakes;
}

}  // namespace tidemesh
