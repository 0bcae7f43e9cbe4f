#include "rate/train.h"

#include <algorithm>
#include <cmath>

#include "base/datagram.h"

namespace tidemesh {
namespace {

constexpr Duration kUsualTime = 10ms;
constexpr double kMostDatagrams = 80;
// A link's least delay includes a datagram's own time on it. At 645 kbit/s this proved a tenth too much.
constexpr double kSmallDatagramBytes = 150;

constexpr size_t kMostTails = 16;
constexpr Duration kPatience = 700ms;
constexpr Duration kStragglers = 40ms;

}  // namespace

Train::Train(Instant now, size_t datagrams, Rate believed)
    : left_at_(now),
      datagrams_(datagrams),
      expected_(believed.time_for(static_cast<double>(datagrams * kMaxDatagramBytes))) {}

size_t Train::usual_length(Rate believed) {
  return static_cast<size_t>(
      std::clamp(std::ceil(believed.bytes_in(kUsualTime) / kMaxDatagramBytes), 1.0, kMostDatagrams));
}

bool Train::on_sample(const DelaySample& sample) {
  if (sample.at < left_at_ - kStampError || sample.at > left_at_ + expected_) return false;
  const Duration tail = sample.at - left_at_ + sample.queued;
  if (tails_.size() < kMostTails) tails_.insert(std::ranges::upper_bound(tails_, tail), tail);
  return true;
}

bool Train::poll_done(Instant now, size_t tails) {
  if (tails_.size() >= tails) enough_at_ = std::min(enough_at_, now);
  return now >= std::min(enough_at_ + kStragglers, left_at_ + kPatience);
}

double Train::bytes() const {
  return static_cast<double>(datagrams_ * kMaxDatagramBytes) - kSmallDatagramBytes;
}

}  // namespace tidemesh
