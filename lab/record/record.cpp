#include "record/record.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace tidemesh::lab {

std::string_view name_of(FaultKind kind) {
  constexpr std::array<std::string_view, std::variant_size_v<Action>> kNames{
      "crash", "leave", "pause", "cut", "set", "move", "step_clock", "flood", "bulk", "cheat", "slow"};
  return kNames.at(static_cast<size_t>(kind));
}

void LagHistogram::add(Duration lag, uint64_t times) {
  if (times == 0) return;
  const auto bin = std::min(static_cast<size_t>(std::max(lag, Duration{}) / kBin), kBins - 1);
  if (bin >= bins.size()) bins.resize(bin + 1);
  bins[bin] += times;
}

void LagHistogram::merge(const LagHistogram& other) {
  bins.resize(std::max(bins.size(), other.bins.size()));
  for (size_t i = 0; i < other.bins.size(); ++i) bins[i] += other.bins[i];
}

std::optional<Duration> LagHistogram::near_worst() const {
  const uint64_t may_be_later = std::reduce(bins.begin(), bins.end()) / 1000;
  uint64_t later = 0;
  for (size_t bin = bins.size(); bin > 0; --bin) {
    later += bins[bin - 1];
    if (later > may_be_later) return kBin * static_cast<int64_t>(bin);
  }
  return std::nullopt;
}

Record::Record(Scenario played, Cast drawn)
    : scenario(std::move(played)), cast(std::move(drawn)), peers(cast.peers.size()) {}

}  // namespace tidemesh::lab
