#pragma once

#include "base/time.h"

namespace tidemesh {

// Each large rise of a target that has to be taken back makes the next one wait longer. That slows a swing,
// whatever its cause.
class Distrust {
 public:
  // Levels are logarithms of rates.
  explicit Distrust(double level) : level_(level), lowest_(level) {}

  // Call with the target's level after each of its updates.
  void observe(Instant now, Duration elapsed, double level);
  // How much longer than usual a higher price must last.
  Duration wait() const { return wait_; }

 private:
  double level_;
  double lowest_;  // since the last large rise
  Instant rose_at_ = kLongAgo;
  Duration wait_{};
};

}  // namespace tidemesh
