#include "rate/uplink_scout.h"

#include <algorithm>
#include <utility>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

// Two rounds fit in the 10 s that promise 4 allows. With the length, it costs an idle node 11 kbit/s.
constexpr Duration kPause = 3500ms;
// A link that opens behind a train takes its queue for the path's own length.
constexpr Duration kLinksOpenWithin = 1500ms;
// That takes 4 ms at 8 Mbit/s, and fits a buffer of 100 ms at 400 kbit/s.
constexpr size_t kFirstLength = 3;
constexpr size_t kMostLength = 30;
constexpr int kMostTrains = 6;
// A link that carries more cannot have shrunk far enough for so short a train to show it.
constexpr double kIdleShare = 0.5;
constexpr Rate kMostIdle = Rate::from_kbps(6000);

constexpr Duration kLeastLateness = 2ms;  // the error in a young link's least delay
// With fewer, one peer's narrow downlink or one datagram's jitter passed for a shrink in a third of harsh
// meetings.
constexpr size_t kLeastTails = 3;
// A tail tells the rate once it is this long, beyond three times the jitter. It fits a buffer of 50 ms.
constexpr Duration kTelling = 18ms;
constexpr int kJitters = 3;
constexpr double kAim = 1.6;  // times that
// A longer path makes the rates of two trains differ as their lengths do, by 2 or more.
constexpr double kAgreement = 1.5;
constexpr double kMostGrowth = 6;
constexpr Duration kShallowestBuffer = 8ms;  // a longer train may overflow a link that has not shrunk

bool is_timed(const Train& train) { return train.tails().size() >= kLeastTails; }
Rate rate_of(const Train& train) { return Rate::of(train.bytes(), train.tails().front()); }

size_t length_after(const Train& train, Duration telling) {
  const size_t length = train.datagrams();
  if (train.tails().empty()) return std::max<size_t>(length / 2, 1);
  const Duration tail = train.tails().front();
  if (tail >= telling) return length > 1 ? length / 2 : 2;
  const double growth = std::clamp(kAim * to_ms(telling) / to_ms(tail), 2.0, kMostGrowth);
  return std::min(static_cast<size_t>(static_cast<double>(length) * growth), kMostLength);
}

std::optional<Rate> agreed_rate(const Train& first, const Train& second, Duration telling, int lost) {
  const bool growing = second.datagrams() > first.datagrams();
  const Train& longer = growing ? second : first;
  const Train& shorter = growing ? first : second;
  if (!is_timed(shorter) || 2 * shorter.datagrams() > longer.datagrams()) return std::nullopt;
  // A train that overflows the buffer takes its tails with it. So does a short cut, but not twice.
  if (longer.tails().empty() && lost > 1) return rate_of(shorter);
  if (!is_timed(longer) || longer.tails().front() < telling) return std::nullopt;
  const double ratio = rate_of(longer) / rate_of(shorter);
  return ratio < kAgreement && ratio > 1 / kAgreement ? std::optional{rate_of(longer)} : std::nullopt;
}

}  // namespace

size_t UplinkScout::poll_train(Instant now, Rate believed, const ByteLog& sent) {
  if (train_ || now < next_at_ || first_peers_.size() < kLeastTails) return 0;
  if (!suspect_ && sent.rate(now - 1s, now) > std::min(believed * kIdleShare, kMostIdle)) {
    rest(now);
    return 0;
  }
  const size_t length = suspect_ ? next_length_ : std::min(Train::usual_length(believed), kFirstLength);
  return train_.emplace(now, length, believed).datagrams();
}

bool UplinkScout::on_sample(const DelaySample& sample) {
  if (first_peers_.size() < kLeastTails && !contains(first_peers_, sample.peer)) {
    first_peers_.push_back(sample.peer);
    next_at_ = sample.at + kLinksOpenWithin;
  }
  return train_ && train_->on_sample(sample);
}

std::optional<Rate> UplinkScout::poll_shrink(Instant now, Rate enough, Duration jitter) {
  if (!train_ || !train_->poll_done(now, kLeastTails)) return std::nullopt;
  Train train = *std::exchange(train_, std::nullopt);
  const Duration slow = enough.time_for(train.bytes()) + kLeastLateness + jitter;
  const bool lost = train.tails().empty();
  if (!lost && (!is_timed(train) || train.tails().front() < slow)) {
    rest(now);
    return std::nullopt;
  }
  lost_trains_ += lost && enough.time_for(train.bytes()) < kShallowestBuffer;
  const Duration telling = kTelling + kJitters * jitter;
  const std::optional<Rate> rate =
      suspect_ ? agreed_rate(*suspect_, train, telling, lost_trains_) : std::nullopt;
  next_length_ = length_after(train, telling);
  suspect_ = std::move(train);
  if (rate || ++trains_ == kMostTrains) rest(now);
  return rate && *rate < enough ? rate : std::nullopt;
}

void UplinkScout::rest(Instant now) {
  train_.reset();
  suspect_.reset();
  trains_ = lost_trains_ = 0;
  next_at_ = now + from_ms(to_ms(kPause) * random_.between(0.8, 1.1));
}

}  // namespace tidemesh
