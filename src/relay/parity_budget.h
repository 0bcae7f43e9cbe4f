#pragma once

#include <cstddef>

namespace tidemesh {

// Parity that fills uplinks makes frames late, which calls for more parity. So the busier they are, the
// smaller its share of what a distributor sends. The limit acts as a price: what is left goes to those who
// bid most, and a few in trouble get all they need however busy it is.
class ParityBudget {
 public:
  // The share may be `ample` up to a utilisation of `from`, and falls to `least` at `to`.
  struct Limits {
    double from, to;
    double ample, least;
    double lavish = 1;  // the weight on uplinks that are all but idle
  };
  explicit ParityBudget(const Limits& limits) : limits_(limits) {}

  void spend(size_t bytes, bool parity) { (parity ? parity_ : needed_) += static_cast<double>(bytes); }
  // Call ten times a second.
  void review(double utilisation);

  // By how much Protection multiplies the harm that a spare would prevent. Normally 1.
  double weight() const { return weight_; }

 private:
  const Limits limits_;
  double needed_ = 0;
  double parity_ = 0;
  double weight_ = 1;
};

}  // namespace tidemesh
