#pragma once

#include <compare>
#include <cstddef>

#include "base/time.h"

namespace tidemesh {

class Rate {
 public:
  constexpr Rate() = default;
  static constexpr Rate from_kbps(double kbps) { return Rate{kbps}; }
  static constexpr Rate of(double bytes, Duration in) { return Rate{bytes * 8 / to_ms(in)}; }

  constexpr double kbps() const { return kbps_; }
  constexpr double bytes_in(Duration d) const { return kbps_ * to_ms(d) / 8; }
  // The rate must be above zero.
  constexpr Duration time_for(double bytes) const { return from_ms(bytes * 8 / kbps_); }

  constexpr auto operator<=>(const Rate&) const = default;
  constexpr Rate operator+(Rate other) const { return Rate{kbps_ + other.kbps_}; }
  constexpr Rate operator-(Rate other) const { return Rate{kbps_ - other.kbps_}; }
  constexpr Rate operator*(double factor) const { return Rate{kbps_ * factor}; }
  constexpr double operator/(Rate other) const { return kbps_ / other.kbps_; }

 private:
  constexpr explicit Rate(double kbps) : kbps_(kbps) {}
  double kbps_ = 0;
};

// The floor and ceiling between which a camera's target moves.
struct RateRange {
  Rate min;
  Rate max;
  bool operator==(const RateRange&) const = default;
};

}  // namespace tidemesh
