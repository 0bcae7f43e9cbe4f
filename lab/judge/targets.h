#pragma once

#include "judge/breaches.h"
#include "judge/timeline.h"

namespace tidemesh::lab {

// The sources' targets over time, and the steadiness half of promise 4.
class Targets {
 public:
  Targets(const Record& record, const Timeline& timeline);

  // Over the part of `span` in which the source was sending. Nothing if there is none.
  std::optional<double> mean_kbps(CameraIndex camera, Span span) const;
  // The mean target at or above which a source counts as sending at full rate.
  double full_rate_kbps(CameraIndex camera) const;

  void check_steadiness(Breaches& breaches) const;
  // The worst time to settle, over the changes in `window` that are followed by enough quiet.
  std::optional<Duration> settling_time(Span window) const;

 private:
  struct Swing {
    Duration at{};
    double kbps = 0;  // over the second from `at`
    double mean_kbps = 0;

    double size() const { return mean_kbps > 0 ? std::abs(kbps / mean_kbps - 1) : 0; }
  };

  // The second of `stretch` that is furthest from the mean, if that is too far.
  std::optional<Swing> find_swing(CameraIndex camera, Span stretch) const;
  bool all_steady(Span stretch) const;
  double kilobits_before(CameraIndex camera, Duration at) const;
  const std::vector<TargetChange>& changes_of(CameraIndex camera) const;

  const Record& record_;
  const Timeline& timeline_;
  std::vector<std::vector<double>> kilobits_;  // for each camera, up to each of its changes
};

}  // namespace tidemesh::lab
