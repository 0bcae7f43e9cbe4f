#include "rate/uplink_prober.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/datagram.h"

namespace tidemesh {
namespace {

// How long a train holds up other traffic if the link has not grown. It is also 1% of a second's bytes.
constexpr Duration kTrainTime = 10ms;
constexpr double kMostDatagrams = 80;
// For the error in a link's least delay.
constexpr Duration kMargin = 500us;
// That delay also includes a datagram's own time on the link. At 645 kbit/s this proved a tenth too much.
constexpr double kSmallDatagramBytes = 150;
// On a young link that error is up to 2 ms, and a tail of 2 ms proved a quarter more than there was.
constexpr Duration kShortestTail = 4500us;

constexpr int kLoneTrains = 2;
constexpr size_t kMostTails = 16;
constexpr Duration kPatience = 700ms;
constexpr Duration kStragglers = 40ms;

constexpr double kWorthwhileRise = 1.1;
constexpr Duration kBusyPause = 1s;
constexpr Duration kLongestPause = 30s;
constexpr Duration kProbation = 3s;

// The same error overstates more, the shorter the tail. So a large rise is taken in steps.
Duration with_margin(Duration tail) {
  return std::max(tail, kShortestTail) + kMargin +
         std::max(kTrainTime - std::max(tail, kShortestTail), Duration{}) / 4;
}

}  // namespace

size_t UplinkProber::poll_train(Instant now, Rate capacity) {
  if (train_at_ || now < next_at_) return 0;
  train_at_ = now;
  tails_.clear();
  first_tail_at_ = kNever;
  const auto datagrams = static_cast<size_t>(
      std::clamp(std::ceil(capacity.bytes_in(kTrainTime) / kMaxDatagramBytes), 1.0, kMostDatagrams));
  train_bytes_ = static_cast<double>(datagrams * kMaxDatagramBytes);
  train_time_ = capacity.time_for(train_bytes_);
  return datagrams;
}

void UplinkProber::on_sample(const DelaySample& sample) {
  if (!train_at_ || sample.at < *train_at_ - kStampError || sample.at > *train_at_ + train_time_) return;
  if (tails_.size() < kMostTails) tails_.push_back(sample.at - *train_at_ + sample.queued);
}

std::optional<Rate> UplinkProber::poll_proof(Instant now, Rate capacity, bool busy) {
  if (!train_at_) return std::nullopt;
  if (!tails_.empty()) first_tail_at_ = std::min(first_tail_at_, now);
  if (now < std::min(first_tail_at_ + kStragglers, *train_at_ + kPatience)) return std::nullopt;
  train_at_.reset();

  // The second best, so that one link with a wrong least delay proves nothing.
  std::ranges::sort(tails_);
  const double bytes = train_bytes_ - kSmallDatagramBytes;
  const Rate proof =
      tails_.empty() ? Rate{} : Rate::of(bytes, with_margin(tails_[tails_.size() > 1 ? 1 : 0]));
  const bool risen = proof > capacity * kWorthwhileRise;
  // A lone tail may have followed a train that was lost before a narrow downlink, so it must do as well
  // again.
  lone_proof_ = lone_trains_ > 0 ? std::min(lone_proof_, proof) : proof;
  lone_trains_ = risen && tails_.size() == 1 ? lone_trains_ + 1 : 0;
  if (lone_trains_ > 0 && lone_trains_ < kLoneTrains) return std::nullopt;
  const Rate proven = std::exchange(lone_trains_, 0) > 0 ? lone_proof_ : proof;

  if (risen) {
    raised_at_ = now;
    pause_ = {};
  } else {
    pause_ = busy ? kBusyPause : std::clamp(pause_ * 5 / 4, kBusyPause, kLongestPause);
  }
  next_at_ = now + from_ms(to_ms(std::max(pause_, distrust_)) * random_.between(0.75, 1.25));
  return proven;
}

void UplinkProber::on_congestion(Instant now, Instant drained_at) {
  // A shaper that lets bursts through at line rate fools every train.
  if (raised_at_ != kLongAgo) {
    distrust_ =
        now - raised_at_ < kProbation ? std::clamp(distrust_ * 4, kBusyPause, kLongestPause) : Duration{};
  }
  raised_at_ = kLongAgo;
  train_at_.reset();
  lone_trains_ = 0;
  pause_ = {};
  next_at_ = drained_at + distrust_;
}

}  // namespace tidemesh
