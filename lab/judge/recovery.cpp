#include "judge/recovery.h"

#include <set>

namespace tidemesh::lab {

void FrameSeries::accumulate() {
  for (size_t i = 1; i < bins_.size(); ++i) bins_[i] += bins_[i - 1];
}

Tally FrameSeries::within(Span span) const {
  const Tally before = bins_[bin_of(span.from)];
  const Tally after = bins_[bin_of(span.to)];
  return {after.good - before.good, after.all - before.all};
}

Recovery::Recovery(const Record& record, const Timeline& timeline)
    : record_(record), timeline_(timeline), failing_(static_cast<size_t>(record.scenario.duration / kGrid)) {
  std::set<Duration> ends;
  for (const Span& grace : timeline.graces) ends.insert(grace.to);
  for (const Duration end : ends) {
    Spans uncovered = without({{end, end + rules::kRecoveryWindow}}, timeline.grace);
    if (!uncovered.empty()) after_graces_.push_back(std::move(uncovered));
  }
}

void Recovery::check(PeerIndex peer, End end, Track track, FrameSeries series, Breaches& breaches) {
  series.accumulate();
  for (const Spans& window : after_graces_) {
    Tally frames;
    for (const Span& part : window) frames += series.within(part);
    if (!frames.starved()) continue;
    breaches.add(Breach::slow_recovery, window.front().from, peer, -*frames.share(), [&] {
      return fmt::format("after a grace, {} {} only {:.2f}% of {} {} frames", record_.cast.peers[peer].name,
                         end == End::receiver ? "played" : "got across", 100 * *frames.share(), frames.all,
                         track == Track::speech ? "speech" : "video");
    });
  }
  if (track == Track::speech) return;
  for (int64_t i = 0; i < std::ssize(failing_); ++i) {
    if (series.within({i * kGrid, i * kGrid + rules::kRecoveryWindow}).starved()) failing_[i] = true;
  }
}

void Recovery::merge(const Recovery& other) {
  for (size_t i = 0; i < failing_.size(); ++i) failing_[i] = failing_[i] || other.failing_[i];
}

std::optional<Duration> Recovery::worst_time(Span window) const {
  const auto fails = [&](Duration at) { return at / kGrid < std::ssize(failing_) && failing_[at / kGrid]; };
  std::optional<Duration> worst;
  for (const Duration accident : timeline_.accidents) {
    if (!window.contains(accident)) continue;
    Duration waited{};
    while (fails(accident + waited)) waited += rules::kSearchStep;
    worst = std::max(worst.value_or(waited), waited);
  }
  return worst;
}

}  // namespace tidemesh::lab
