#include "judge/tally.h"

#include <algorithm>

namespace tidemesh::lab {

Delays& Delays::operator+=(const Delays& other) {
  bins_.resize(std::max(bins_.size(), other.bins_.size()));
  for (size_t i = 0; i < other.bins_.size(); ++i) bins_[i] += other.bins_[i];
  count_ += other.count_;
  return *this;
}

std::optional<double> Delays::quantile_ms(double share) const {
  if (count_ == 0) return std::nullopt;
  const auto bin = quantile_bin(bins_, count_, share);
  return to_ms(bin ? kBin * static_cast<int64_t>(*bin) : rules::kMissedDelay);
}

Duration percentile(std::vector<Duration> times, uint64_t percent) {
  const auto found = times.begin() + static_cast<ptrdiff_t>(rank_of(percent, times.size()));
  std::ranges::nth_element(times, found);
  return *found;
}

std::optional<size_t> quantile_bin(const std::vector<uint64_t>& bins, uint64_t count, double share) {
  uint64_t so_far = 0;
  for (size_t bin = 0; bin < bins.size(); ++bin) {
    so_far += bins[bin];
    if (so_far > 0 && static_cast<double>(so_far) >= share * static_cast<double>(count)) return bin;
  }
  return std::nullopt;
}

}  // namespace tidemesh::lab
