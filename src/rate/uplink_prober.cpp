#include "rate/uplink_prober.h"

#include <algorithm>
#include <utility>

namespace tidemesh {
namespace {

constexpr Duration kUsualTail = 10ms;
// For the error in a link's least delay.
constexpr Duration kMargin = 500us;
// On a young link that error is up to 2 ms, and a tail of 2 ms proved a quarter more than there was.
constexpr Duration kShortestTail = 4500us;

constexpr int kLoneTrains = 2;

constexpr double kWorthwhileRise = 1.1;
constexpr Duration kBusyPause = 1s;
constexpr Duration kLongestPause = 30s;
constexpr Duration kProbation = 3s;

// The same error overstates more, the shorter the tail. So a large rise is taken in steps.
Duration with_margin(Duration tail) {
  return std::max(tail, kShortestTail) + kMargin +
         std::max(kUsualTail - std::max(tail, kShortestTail), Duration{}) / 4;
}

}  // namespace

size_t UplinkProber::poll_train(Instant now, Rate capacity) {
  if (train_ || now < next_at_) return 0;
  return train_.emplace(now, Train::usual_length(capacity), capacity).datagrams();
}

void UplinkProber::on_sample(const DelaySample& sample) {
  if (train_) train_->on_sample(sample);
}

std::optional<Rate> UplinkProber::poll_proof(Instant now, Rate capacity, bool busy, bool capped) {
  if (!train_ || !train_->poll_done(now, 1)) return std::nullopt;
  const Train train = *std::exchange(train_, std::nullopt);

  // The second best, so that one link with a wrong least delay proves nothing. The median is safer still,
  // but with it jitter would keep a link from ever proving its cap.
  const std::vector<Duration>& tails = train.tails();
  const size_t rank = std::min(tails.size() / 2, capped ? 1 : tails.size());
  const Rate proof = tails.empty() ? Rate{} : Rate::of(train.bytes(), with_margin(tails[rank]));
  const bool risen = proof > capacity * kWorthwhileRise;
  // A lone tail may have followed a train that was lost before a narrow downlink, so it must do as well
  // again.
  lone_proof_ = lone_trains_ > 0 ? std::min(lone_proof_, proof) : proof;
  lone_trains_ = risen && tails.size() == 1 ? lone_trains_ + 1 : 0;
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
  train_.reset();
  lone_trains_ = 0;
  pause_ = {};
  next_at_ = drained_at + distrust_;
}

}  // namespace tidemesh
