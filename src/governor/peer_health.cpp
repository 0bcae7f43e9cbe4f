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

}  // namespace

void PeerHealth::observe(Instant now, Duration own_queue, Duration common_queue, double strain) {
  strain_ = strain;
  const Duration elapsed = now - std::max(std::exchange(observed_at_, now), now - kCompareEvery);
  own_.add(elapsed, own_queue);
  common_.add(elapsed, common_queue);
  if (now - kCompareEvery >= compared_at_) compare(now);
}

void PeerHealth::compare(Instant now) {
  compared_at_ = now;
  std::shift_right(recent_.begin(), recent_.end(), 1);
  recent_.front() = {own_.value(), from_ms(to_ms(common_.value()) * kOwnPerCommon)};
  lasting_ = {std::ranges::min(recent_, {}, &Lags::own).own,
              std::ranges::min(recent_, {}, &Lags::common).common};

  reports_.erase_if([&](const Report& report) { return now - report.at > kReportLasts; });
  std::vector<Duration> lags{own_.value()};
  for (const Report& report : reports_) lags.push_back(report.lag);
  const auto quartile = lags.begin() + std::ssize(lags) / 4;
  std::ranges::nth_element(lags, quartile);
  usual_ = *quartile;
  std::vector<double> strains{strain_};
  for (const Report& report : reports_) strains.push_back(report.strain);
  std::ranges::sort(strains);
  usual_strain_ = strains[(strains.size() - 1) / 2];
}

double PeerHealth::usual_thrift() const { return ramp(usual_strain_, 0, Strain::kCamerasFrom); }

double PeerHealth::level_of_strain(double strain) const {
  return ramp(strain - usual_strain_ * kStrainsDiffer, kStrainedFrom, kStrainedAt);
}

void PeerHealth::forget(Peer peer) {
  reports_.erase_if([&](const Report& report) { return report.peer == peer; });
}

double PeerHealth::level(Peer peer) const {
  const Report* report = reports_.find(peer);
  return report ? std::max(level_at(report->lag), level_of_strain(report->strain)) : 0;
}

double PeerHealth::level_at(Duration lag) const {
  return ramp(to_ms(lag) / to_ms(std::max(usual_, kLeastUsual)), kStragglesFrom, kStragglesAt);
}

}  // namespace tidemesh
