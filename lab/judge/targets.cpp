#include "judge/targets.h"

#include <cmath>

#include "judge/rules.h"

namespace tidemesh::lab {

Targets::Targets(const Record& record, const Timeline& timeline) : record_(record), timeline_(timeline) {
  for (CameraIndex camera = 0; camera < record.cast.cameras.size(); ++camera) {
    std::vector<double>& sums = kilobits_.emplace_back();
    const TargetChange* last = nullptr;
    for (const TargetChange& change : changes_of(camera)) {
      sums.push_back(last ? sums.back() + last->rate.kbps() * to_seconds(change.at - last->at) : 0);
      last = &change;
    }
  }
}

const std::vector<TargetChange>& Targets::changes_of(CameraIndex camera) const {
  return record_.peers[record_.cast.cameras[camera].peer].targets;
}

double Targets::kilobits_before(CameraIndex camera, Duration at) const {
  const TargetChange* change = in_force(changes_of(camera), at);
  if (!change) return 0;
  return kilobits_[camera][change - changes_of(camera).data()] +
         change->rate.kbps() * to_seconds(at - change->at);
}

std::optional<double> Targets::mean_kbps(CameraIndex camera, Span span) const {
  double kilobits = 0;
  Duration time{};
  for (const Span& part : intersection(timeline_.sending[camera], {span})) {
    kilobits += kilobits_before(camera, part.to) - kilobits_before(camera, part.from);
    time += part.to - part.from;
  }
  if (time == 0s) return std::nullopt;
  // Rounded to a bit a second, so that a constant target has itself as its mean.
  return std::round(1000 * kilobits / to_seconds(time)) / 1000;
}

double Targets::full_rate_kbps(CameraIndex camera) const {
  double kbps = record_.cast.cameras[camera].rates.max.kbps();
  for (const Expectation& expectation : record_.scenario.expectations) {
    const auto expected = expectation.at_least.find("rate_kbps");
    if (expected != expectation.at_least.end()) kbps = std::min(kbps, expected->second);
  }
  return kbps * rules::kFullRateShare;
}

std::optional<Targets::Swing> Targets::find_swing(CameraIndex camera, Span stretch) const {
  const auto mean = mean_kbps(camera, stretch);
  if (!mean) return std::nullopt;
  Swing worst;
  for (Duration at = stretch.from; at + 1s <= stretch.to; at += rules::kSearchStep) {
    const Swing swing{at, mean_kbps(camera, {at, at + 1s}).value_or(*mean), *mean};
    if (swing.size() > worst.size()) worst = swing;
  }
  return worst.size() > rules::kSteadyWithin ? std::optional{worst} : std::nullopt;
}

bool Targets::all_steady(Span stretch) const {
  for (CameraIndex camera = 0; camera < kilobits_.size(); ++camera) {
    if (find_swing(camera, stretch)) return false;
  }
  return true;
}

void Targets::check_steadiness(Breaches& breaches) const {
  const auto& changes = timeline_.changes;
  for (size_t i = 0; i + 1 < changes.size(); ++i) {
    const Span stretch{changes[i] + rules::kSteadyAfter, changes[i + 1]};
    if (stretch.from >= stretch.to) continue;
    for (CameraIndex camera = 0; camera < kilobits_.size(); ++camera) {
      const auto swing = find_swing(camera, stretch);
      if (!swing) continue;
      const PeerIndex source = record_.cast.cameras[camera].peer;
      breaches.add(Breach::unsteady_rate, swing->at, source, swing->size(), [&] {
        return fmt::format(
            "{}'s target was {:.0f} kbit/s, {:.1f}% off its mean of {:.0f} from {:.1f} to {:.1f} s",
            record_.cast.peers[source].name, swing->kbps, 100 * swing->size(), swing->mean_kbps,
            to_seconds(stretch.from), to_seconds(stretch.to));
      });
    }
  }
}

std::optional<Duration> Targets::settling_time(Span window) const {
  const auto& changes = timeline_.changes;
  std::optional<Duration> worst;
  for (size_t i = 0; i + 1 < changes.size(); ++i) {
    if (!window.contains(changes[i]) || changes[i + 1] - changes[i] < rules::kQuietForSettling) continue;
    Duration waited{};
    while (!all_steady({changes[i] + waited, changes[i + 1]})) waited += rules::kSearchStep;
    worst = std::max(worst.value_or(waited), waited);
  }
  return worst;
}

}  // namespace tidemesh::lab
