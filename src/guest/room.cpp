#include "guest/room.h"

#include <algorithm>
#include <utility>

namespace tidemesh::guest {
namespace {

constexpr Rate kSpeechAndControl = Rate::from_kbps(200);
constexpr Rate kOneCamera = Rate::from_kbps(480);  // with its headers
// In deadlines. A guest that went further than this for more tiles would get far cameras too late.
constexpr double kPriceWhenFull = 0.2;
// Of the most that guests may be sent. A price with no limit and one threshold moved each guest of real-call
// five times, and ten after its failure: see journal/short-hosts.md.
constexpr double kFullForNewcomers = 0.8;
constexpr double kFullForTheSeated = 0.88;
constexpr double kRiseWithin = 0.22;       // with 0.1, a host at 1.5 was no dearer than one at 1
constexpr double kPriceOfShortage = 0.45;  // in deadlines

constexpr double kHeavyLoss = 0.15;
constexpr int kQueuesInDeadline = 4;
// Longer than a key frame or a busy page holds acknowledgements up.
constexpr int kStrainInDeadlines = 3;
constexpr double kBackOff = 0.8;
constexpr double kGrowthPerSecond = 0.08;
// Once the limit is so far above what the line carried, headers and all, the line is no longer what it was.
constexpr double kRecoveredAbove = 1.3;
constexpr double kQuickGrowthPerSecond = 0.5;
constexpr Rate kAmple = Rate::from_kbps(100'000);
constexpr Duration kRttMemory = 15s;
constexpr Duration kLevelWithin = 5ms;
constexpr Duration kLevelFor = 280ms;

}  // namespace

Rate most_for_guests(Rate capacity, Rate to_members) {
  return std::clamp((capacity * 0.95 - to_members) * (1 / 1.125), capacity * 0.55, capacity * 0.78);
}

Rate fair_share(std::vector<Rate> needs, Rate room) {
  std::ranges::sort(needs, std::greater{});
  for (; needs.size() > 1 && needs.back() * static_cast<double>(needs.size()) < room; needs.pop_back())
    room = room - needs.back();
  return room * (1.0 / static_cast<double>(std::max<size_t>(needs.size(), 1)));
}

void Demand::add(const Demand& part) {
  *this = {seats + part.seats,     booked + part.booked,   speech,
           watched + part.watched, cameras + part.cameras, standing_by + part.standing_by,
           looking + part.looking};
}

Demand Demand::without(const Demand& part) const {
  return {seats - part.seats,     booked - part.booked,   speech,
          watched - part.watched, cameras - part.cameras, standing_by - part.standing_by,
          looking - part.looking};
}

std::optional<Duration> price_of(const Demand& demand, Rate room, Duration deadline) {
  if (std::max(demand.speech, kSpeechAndControl) * static_cast<double>(demand.seats) > room)
    return std::nullopt;
  const double load = demand.booked / room;
  return from_ms(to_ms(deadline) * kPriceWhenFull * load * std::min(load, 1.0));
}

Duration price_of_shortage(double fullness, bool is_seated, Duration deadline) {
  const double beyond = fullness - (is_seated ? kFullForTheSeated : kFullForNewcomers);
  return from_ms(to_ms(deadline) * kPriceOfShortage * std::clamp(beyond / kRiseWithin, 0.0, 1.0));
}

std::optional<Duration> Downlink::rtt() const {
  const Duration least = std::min(least_rtt_, least_rtt_before_);
  return least == Duration::max() ? std::nullopt : std::optional{least};
}

// A queue that this node causes grows, sways or overflows. A round trip that jumps and then stays is a path.
void Downlink::follow_path(Instant now, Duration rtt, bool is_lossy) {
  if (now >= forget_at_) {
    least_rtt_before_ = std::exchange(least_rtt_, Duration::max());
    forget_at_ = now + kRttMemory;
  }
  least_rtt_ = std::min(least_rtt_, rtt);
  if (std::chrono::abs(rtt - level_) > kLevelWithin) {
    stepped_at_ = rtt > level_ + 2 * kLevelWithin ? now : kNever;
    level_ = rtt;
  } else if (is_lossy) {
    stepped_at_ = std::max(stepped_at_, now);
  } else if (now - kLevelFor >= stepped_at_) {
    stepped_at_ = kNever;
    least_rtt_ = least_rtt_before_ = std::min(level_, rtt);
  }
}

void Downlink::grow(Duration time) {
  if (!limit_) return;
  const double growth = *limit_ > carried_ * kRecoveredAbove ? kQuickGrowthPerSecond : kGrowthPerSecond;
  limit_ = *limit_ * (1 + growth * to_seconds(time));
  if (limit_ > kAmple) limit_.reset();
}

void Downlink::rest(Instant now, std::optional<Duration> least_rtt) {
  const Instant since = std::exchange(reported_at_, now);
  if (!least_rtt) return;
  follow_path(now, *least_rtt, false);
  carried_ = {};
  if (limit_) grow(now - since);
}

void Downlink::add(Instant now, const LineReport& report, Duration deadline) {
  const Instant since = std::exchange(reported_at_, now);
  const auto bytes = static_cast<double>(report.delivered_bytes + report.lost_bytes);
  const bool is_lossy = static_cast<double>(report.lost_bytes) > kHeavyLoss * bytes;
  if (report.least_rtt) follow_path(now, *report.least_rtt, is_lossy);
  // An outage says nothing of what the line carries.
  if (since == kLongAgo || report.delivered_bytes == 0) return;

  const bool queued = report.least_rtt && *report.least_rtt - *rtt() > deadline / kQueuesInDeadline;
  if (!queued && !is_lossy) {
    strain_ = {};
    return grow(now - since);
  }
  // Among a few pongs, one that is lost or held up would pass for a full line.
  const Rate least = least_.value_or(kSpeechAndControl + kOneCamera);
  if (strain_.bytes == 0 && Rate::of(bytes, now - since) < least * 0.5) return;
  strain_ = {strain_.time + (now - since), strain_.bytes + report.delivered_bytes};
  if (strain_.time < deadline * kStrainInDeadlines) return;
  carried_ = Rate::of(static_cast<double>(strain_.bytes), strain_.time);
  limit_ = std::max(carried_ * kBackOff, least);
  strain_ = {};
}

}  // namespace tidemesh::guest
