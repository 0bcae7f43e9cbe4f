#include "route/failure_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

// A sound peer is given up in about one of e to this power of the runs that raise a doubt: one in a thousand.
constexpr double kThreshold = 7;
// A peer that loses this much is as good as dead.
constexpr double kLossIfFailed = 0.9;
// No path is trusted to lose less than this, nor excused for losing more than that.
constexpr double kLeastLoss = 0.02;
constexpr double kMostLoss = 0.6;
// Not nothing, since a line with a restless queue must still be able to find a peer out.
constexpr double kWeightWhenLate = 0.1;
// Longer than its adverts last, so that a failover does not lead straight back to it.
constexpr int kDeadlinesOfFirstVerdict = 10;
constexpr int kMostDoublings = 5;

// The allowance grows by half and by this share of the deadline with each false verdict: one costs next to
// nothing, and ten in a row reach the most.
constexpr double kAllowanceStep = 1.0 / 30;
constexpr int kMostAllowanceInDeadlines = 3;
constexpr Duration kAllowanceHalves = 4s;

double weight_of_miss(double chance) { return std::log(kLossIfFailed / std::max(chance, kLeastLoss)); }

PeerMark mark_for(FailureDetector::Duty duty) {
  return duty == FailureDetector::Duty::deliver ? PeerMark::failed_to_deliver : PeerMark::failed_to_relay;
}

}  // namespace

FailureDetector::Record& FailureDetector::record(Peer peer, Duty duty) {
  if (index(peer) >= records_.size()) records_.resize(index(peer) + 1);
  return records_[index(peer)][static_cast<size_t>(duty)];
}

void FailureDetector::on_missed(Instant now, Peer peer, Duty duty, double chance,
                                std::optional<Peer> witness) {
  Record& own = record(peer, duty);
  if (health_.has(peer, mark_for(duty)) || chance >= kLossIfFailed || (witness && witness == own.witness))
    return;
  own.witness = witness;
  own.evidence += static_cast<float>(weight_of_miss(chance) * std::lerp(1.0, kWeightWhenLate, lateness_));
  if (own.evidence < kThreshold) return;
  const Instant until = now + deadline_ * (kDeadlinesOfFirstVerdict << own.verdicts);
  health_.mark({peer, mark_for(duty), until});
  health_.mark({peer, PeerMark::on_trial, until + deadline_ * (kDeadlinesOfFirstVerdict << kMostDoublings)});
  own.verdicts += own.verdicts < kMostDoublings;
  own.evidence = kThreshold / 2;
}

void FailureDetector::on_arrived(Peer peer, Duty duty, double chance) {
  if (!is_suspected(peer, duty) || chance >= kLossIfFailed) return;
  Record& own = record(peer, duty);
  own.evidence += static_cast<float>(std::log((1 - kLossIfFailed) / (1 - chance)));
  if (own.evidence > 0 || std::exchange(own, {}).verdicts == 0) return;
  health_.lift(mark_for(duty), peer);
  if (std::ranges::none_of(records_[index(peer)], &Record::verdicts)) health_.lift(PeerMark::on_trial, peer);
}

bool FailureDetector::is_suspected(Peer peer, Duty duty) const {
  return index(peer) < records_.size() && records_[index(peer)][static_cast<size_t>(duty)].evidence > 0;
}

void FailureDetector::forget(Peer peer) {
  if (index(peer) < records_.size()) records_[index(peer)] = {};
}

int FailureDetector::probes_to_fail(double loss, double persistence) {
  const double first = weight_of_miss(std::min(loss, kMostLoss));
  const double next = weight_of_miss(std::min(std::max(loss, persistence), kMostLoss));
  return 1 + static_cast<int>(std::ceil((kThreshold - first) / next));
}

Duration FailureDetector::allowance(Instant now) const {
  if (allowance_ == Duration{}) return {};
  return from_ms(to_ms(allowance_) * std::exp2(-to_ms(now - allowed_at_) / to_ms(kAllowanceHalves)));
}

void FailureDetector::on_false_verdict(Instant now) {
  const Duration grown = allowance(now) * 3 / 2 + from_ms(kAllowanceStep * to_ms(deadline_));
  allowance_ = std::min(grown, kMostAllowanceInDeadlines * deadline_);
  allowed_at_ = now;
}

}  // namespace tidemesh
