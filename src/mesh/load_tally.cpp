#include "mesh/load_tally.h"

#include <algorithm>
#include <cmath>

namespace tidemesh {
namespace {

constexpr int kLeastRepeats = 4;  // with two, chaos --lines 653's queue passed by luck
// It never begins afresh, which would give a queue one chance after another. It only forgets, in case the
// line or the peers have changed.
constexpr int kLongestTally = 48;
// In telling rises. A slow sender's timings leave in bursts under load, which alone adds about 0.15 ms.
constexpr double kMostMeanRise = 1.5;
// What Linux's largest window keeps queued on a line of 300 Mbit/s, and its rise in telling rises.
constexpr Duration kLongStillQueue = 130ms;
constexpr double kRiseOfLongQueue = 8.0 / 3;
// With 4 standard errors, one such queue in a few thousand passes. See journal/untested-lines.md.
constexpr double kErrorsForLongQueue = 5;

}  // namespace

void LoadTally::Sums::add(const Sums& more, double weight) {
  count += weight * more.count;
  rise_ms += weight * more.rise_ms;
  squared_rise += weight * more.squared_rise;
  tolerance_ms += weight * more.tolerance_ms;
  telling_rise_ms += weight * more.telling_rise_ms;
}

double LoadTally::Sums::error(double share_of_tolerance) const {
  const double deviation = std::sqrt(std::max(squared_rise / count - mean() * mean(), 0.0));
  return std::max(deviation, share_of_tolerance * tolerance_ms / count) / std::sqrt(count);
}

bool LoadTally::Sums::show_no_queue() const {
  if (count < kLeastRepeats) return false;
  // Jitter alone makes the deviation about a quarter of a tolerance.
  const double doubt = 2 * error(1.0 / 4);
  // A small rise that is beyond doubt is still a queue's.
  return std::max(mean(), 0.0) + doubt <= kMostMeanRise * telling_rise_ms / count &&
         mean() - doubt <= to_ms(kLeastRise);
}

// A standing queue moves with the call's own traffic, so its rises deviate twice as far as an idle line's.
bool LoadTally::rules_out(Duration longest_queue) const {
  const Sums all = total();
  const double errors = kErrorsForLongQueue * std::min(to_ms(longest_queue) / to_ms(kLongStillQueue), 1.0);
  return all.count > 0 && std::max(all.mean(), 0.0) + errors * all.error(1.0 / 2) <=
                              kRiseOfLongQueue * all.telling_rise_ms / all.count;
}

LoadTally::Sums LoadTally::total(std::optional<Peer> without) const {
  Sums all;
  for (const auto& [peer, sums] : by_peer_) {
    if (peer != without) all.add(sums);
  }
  return all;
}

void LoadTally::add(Peer peer, Duration rise, Duration tolerance, Duration telling_rise) {
  if (total().count >= kLongestTally) {
    for (auto& [each, sums] : by_peer_) sums.add(Sums{sums}, -0.5);
  }
  // One burst of other traffic must not outweigh all the rest, least of all in favour of a pass.
  const double rise_ms = to_ms(std::clamp(rise, -tolerance / 2, 2 * tolerance));
  by_peer_[peer].add({1, rise_ms, rise_ms * rise_ms, to_ms(tolerance), to_ms(telling_rise)});
}

bool LoadTally::is_decisive() const {
  return std::ranges::all_of(by_peer_, [&](const auto& part) { return total(part.first).show_no_queue(); });
}

}  // namespace tidemesh
