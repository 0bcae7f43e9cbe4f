#include "governor/peer_health.h"

#include <utility>
#include <vector>

#include "base/ramp.h"

namespace tidemesh {
namespace {

constexpr Duration kCompareEvery = 100ms;
constexpr Duration kReportLasts = 1300ms;  // outlasts one lost advert
// What a healthy call's own bursts add.
constexpr Duration kLeastUsual = 3ms;
// Times the usual lag. By a difference, noise would single members out whenever all have long queues.
constexpr double kStragglesFrom = 1.5;
constexpr double kStragglesAt = 3;
// Others report the queue on nearly all their links, which is shorter than that on most, even if all share
// it.
constexpr double kOwnPerCommon = 0.75;
// Beyond the usual strain, which among machines that are alike varies by this factor.
constexpr double kStrainsDiffer = 1.2;
constexpr double kStrainedFrom = 0.1;
constexpr double kStrainedAt = 0.5;
// Beyond the usual tail likewise. Sound simulated hosts read up to 1.5%, and those that lose a quarter 15%.
constexpr double kTailsDiffer = 1.5;
constexpr double kStallsFrom = 0.02;
constexpr double kStallsAt = 0.08;

}  // namespace

void PeerHealth::observe(Instant now, Duration own_queue, Duration common_queue, const LocalHealth& local) {
  const Duration elapsed = now - std::max(std::exchange(observed_at_, now), now - kCompareEvery);
  own_lag_.add(elapsed, own_queue);
  common_lag_.add(elapsed, common_queue);
  own_ = {own_lag_.value(), static_cast<float>(local.strain()), static_cast<float>(local.tail())};
  if (now - kCompareEvery >= compared_at_) compare(now);
}

void PeerHealth::compare(Instant now) {
  compared_at_ = now;
  std::shift_right(recent_.begin(), recent_.end(), 1);
  recent_.front() = {own_.lag, from_ms(to_ms(common_lag_.value()) * kOwnPerCommon)};
  lasting_ = {std::ranges::min(recent_, {}, &Lags::own).own,
              std::ranges::min(recent_, {}, &Lags::common).common};

  rows_.erase_if([&](const Row& row) { return now - row.at > kReportLasts; });
  std::vector<HealthReport> reports{own_};
  for (const Row& row : rows_) reports.push_back(row.report);
  const auto ranked = [&](auto field, ptrdiff_t place) {
    std::ranges::nth_element(reports, reports.begin() + place, {}, field);
    return reports[static_cast<size_t>(place)].*field;
  };
  // The lower of two in the middle, so that of two members neither speaks for both.
  const ptrdiff_t middle = (std::ssize(reports) - 1) / 2;
  usual_ = {ranked(&HealthReport::lag, std::ssize(reports) / 4), ranked(&HealthReport::strain, middle),
            ranked(&HealthReport::tail, middle)};
}

void PeerHealth::forget(Peer peer) {
  rows_.erase_if([&](const Row& row) { return row.peer == peer; });
}

HealthReport PeerHealth::of(Peer peer) const {
  const Row* row = rows_.find(peer);
  return row ? row->report : HealthReport{};
}

double PeerHealth::usual_thrift() const { return ramp(usual_.strain, 0, Strain::kCamerasFrom); }

double PeerHealth::unfitness_to_relay(Peer peer) const {
  const HealthReport report = of(peer);
  return std::max(level_of(report), level_of_tail(report.tail));
}

bool PeerHealth::stalls() const { return level_of_tail(own_.tail) > 0.5; }

double PeerHealth::level_of(const HealthReport& report) const {
  return std::max(
      ramp(to_ms(report.lag) / to_ms(std::max(usual_.lag, kLeastUsual)), kStragglesFrom, kStragglesAt),
      ramp(report.strain - usual_.strain * kStrainsDiffer, kStrainedFrom, kStrainedAt));
}

double PeerHealth::level_of_tail(double tail) const {
  return ramp(tail - usual_.tail * kTailsDiffer, kStallsFrom, kStallsAt);
}

}  // namespace tidemesh
