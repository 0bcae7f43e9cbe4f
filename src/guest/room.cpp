#include "guest/room.h"

#include <algorithm>
#include <utility>

namespace tidemesh::guest {
namespace {

constexpr Rate kSpeechAndControl = Rate::from_kbps(200);
constexpr Rate kOneCamera = Rate::from_kbps(480);  // with its headers
// In deadlines. A guest that went further than this for more tiles would get far cameras too late.
constexpr double kPriceWhenFull = 0.2;

constexpr double kHeavyLoss = 0.15;
constexpr int kQueuesInDeadline = 4;
// Longer than a key frame or a busy page holds acknowledgements up.
constexpr int kStrainInDeadlines = 3;
constexpr double kBackOff = 0.8;
constexpr double kGrowthPerSecond = 0.08;
constexpr Rate kAmple = Rate::from_kbps(100'000);
constexpr Duration kRttMemory = 15s;

}  // namespace

Rate fair_share(std::vector<Rate> needs, Rate room) {
  std::ranges::sort(needs, std::greater{});
  for (; needs.size() > 1 && needs.back() * static_cast<double>(needs.size()) < room; needs.pop_back())
    room = room - needs.back();
  return room * (1.0 / static_cast<double>(std::max<size_t>(needs.size(), 1)));
}

std::optional<Duration> price_of(const Demand& demand, Rate room, Duration deadline) {
  if (std::max(demand.speech, kSpeechAndControl) * static_cast<double>(demand.seats) > room)
    return std::nullopt;
  const double load = demand.booked / room;
  return from_ms(to_ms(deadline) * kPriceWhenFull * load * std::min(load, 1.0));
}

std::optional<Duration> Downlink::rtt() const {
  const Duration least = std::min(least_rtt_, least_rtt_before_);
  return least == Duration::max() ? std::nullopt : std::optional{least};
}

void Downlink::add(Instant now, const LineReport& report, Duration deadline) {
  const Instant since = std::exchange(reported_at_, now);
  if (now >= forget_at_) {
    least_rtt_before_ = std::exchange(least_rtt_, Duration::max());
    forget_at_ = now + kRttMemory;
  }
  least_rtt_ = std::min(least_rtt_, report.least_rtt.value_or(least_rtt_));
  const size_t bytes = report.delivered_bytes + report.lost_bytes;
  if (since == kLongAgo || bytes == 0) return;

  const bool queued = report.least_rtt && *report.least_rtt - std::min(least_rtt_, least_rtt_before_) >
                                              deadline / kQueuesInDeadline;
  if (!queued && static_cast<double>(report.lost_bytes) <= kHeavyLoss * static_cast<double>(bytes)) {
    strained_since_ = kNever;
    if (limit_) limit_ = *limit_ * (1 + kGrowthPerSecond * to_seconds(now - since));
    if (limit_ > kAmple) limit_.reset();
    return;
  }
  // Among a few pongs, one that is lost or held up would pass for a full line.
  const Rate least = least_.value_or(kSpeechAndControl + kOneCamera);
  if (strained_since_ == kNever && Rate::of(static_cast<double>(bytes), now - since) < least * 0.5) return;
  if (strained_since_ == kNever) strained_since_ = since, strained_bytes_ = 0;
  strained_bytes_ += report.delivered_bytes;
  if (now - strained_since_ < deadline * kStrainInDeadlines) return;
  const Rate carried =
      Rate::of(static_cast<double>(strained_bytes_), now - std::exchange(strained_since_, kNever));
  limit_ = std::max(carried * kBackOff, least);
}

}  // namespace tidemesh::guest
