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

}  // namespace

void LoadTally::Sums::add(const Sums& more, double weight) {
  count += weight * more.count;
  rise_ms += weight * more.rise_ms;
  squared_rise += weight * more.squared_rise;
  tolerance_ms += weight * more.tolerance_ms;
  telling_rise_ms += weight * more.telling_rise_ms;
}

bool LoadTally::Sums::show_no_queue() const {
  if (count < kLeastRepeats) return false;
  const double mean = rise_ms / count;
  // Jitter alone makes the deviation about a quarter of a tolerance.
  const double deviation =
      std::max(std::sqrt(std::max(squared_rise / count - mean * mean, 0.0)), tolerance_ms / count / 4);
  const double doubt = 2 * deviation / std::sqrt(count);
  // A small rise that is beyond doubt is still a queue's.
  return std::max(mean, 0.0) + doubt <= kMostMeanRise * telling_rise_ms / count &&
         mean - doubt <= to_ms(kLeastRise);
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
