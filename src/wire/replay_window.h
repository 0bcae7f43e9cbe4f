#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace tidemesh {

// Which of a link's latest counters have been seen (RFC 6479).
class ReplayWindow {
 public:
  static constexpr uint64_t kSpan = 960;

  // One more than the highest counter so far.
  uint64_t end() const { return end_; }
  // Also true of a counter that is too old to tell.
  bool seen(uint64_t counter) const {
    return counter < end_ && (end_ - counter > kSpan || (words_[counter / 64 % kWords] >> counter % 64 & 1));
  }

  // The counter must not have been seen.
  void insert(uint64_t counter) {
    if (counter >= end_) {
      const uint64_t first_new = (end_ + 63) / 64;
      const uint64_t last_new = std::min(counter / 64, first_new + kWords);
      for (uint64_t word = first_new; word <= last_new; ++word) words_[word % kWords] = 0;
      end_ = counter + 1;
    }
    words_[counter / 64 % kWords] |= uint64_t{1} << counter % 64;
  }

 private:
  static constexpr uint64_t kWords = kSpan / 64 + 1;
  uint64_t end_ = 0;
  std::array<uint64_t, kWords> words_{};
};

// The number nearest to `near` whose lowest `bits` bits are `low`.
constexpr int64_t unwrap(uint64_t low, int bits, int64_t near) {
  return near + (static_cast<int64_t>((low - static_cast<uint64_t>(near)) << (64 - bits)) >> (64 - bits));
}

}  // namespace tidemesh
