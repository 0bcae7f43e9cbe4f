#pragma once

#include <optional>
#include <vector>

#include "judge/rules.h"

namespace tidemesh::lab {

// So many out of so many: frames played, bytes played or pairs served.
struct Tally {
  uint64_t good = 0;
  uint64_t all = 0;

  void add(bool is_good, uint64_t weight = 1) {
    good += is_good ? weight : 0;
    all += weight;
  }
  Tally& operator+=(Tally other) {
    good += other.good;
    all += other.all;
    return *this;
  }

  uint64_t bad() const { return all - good; }
  std::optional<double> share() const {
    if (all == 0) return std::nullopt;
    return static_cast<double>(good) / static_cast<double>(all);
  }
  bool reaches(uint64_t percent) const { return good * 100 >= all * percent; }
  // Promise 3's test, of a tally of frames.
  bool starved() const { return all >= rules::kLeastFrames && !reaches(rules::kOnTimePercent); }
};

// The delays of frames, each rounded up to a tenth of a millisecond.
class Delays {
 public:
  static constexpr Duration kBin = 100us;

  // Nothing stands for a missed frame.
  void add(std::optional<Duration> delay) {
    ++count_;
    if (!delay) return;
    const auto bin = static_cast<size_t>((std::max(*delay, Duration{}) + kBin - 1us) / kBin);
    if (bin >= bins_.size()) bins_.resize(bin + 1);
    ++bins_[bin];
  }
  Delays& operator+=(const Delays& other);

  // The least delay that at least `share` of the frames keep to. Nothing if there are no frames.
  std::optional<double> quantile_ms(double share) const;
  uint64_t count() const { return count_; }
  const std::vector<uint64_t>& bins() const { return bins_; }  // of played frames

 private:
  std::vector<uint64_t> bins_;
  uint64_t count_ = 0;
};

// The place, among `count` values in order, of the least that at least `percent` of them keep to.
constexpr size_t rank_of(uint64_t percent, size_t count) { return ((count * percent + 99) / 100) - 1; }
// The least of some times that at least `percent` of them keep to. There must be one.
Duration percentile(std::vector<Duration> times, uint64_t percent);

// The first bin by which a histogram holds `share` of `count`, or nothing if it never does.
std::optional<size_t> quantile_bin(const std::vector<uint64_t>& bins, uint64_t count, double share);

}  // namespace tidemesh::lab
