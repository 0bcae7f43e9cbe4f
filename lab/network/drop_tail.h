#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/rate.h"

namespace tidemesh::lab {

// One direction of a link, as a token bucket with a first-in, first-out queue in front of it.
class DropTail {
 public:
  struct Shape {
    Rate rate;
    Duration buffer{};
    double burst_bytes = 0;  // after a pause, this much passes at once
  };

  // When the packet's last bit has passed, or nothing if it would wait longer than the buffer for its turn.
  std::optional<Duration> pass(Duration now, size_t packet_bytes, const Shape& shape) {
    const auto time_for = [&](double bytes) { return Fine{bytes * 8e3 / shape.rate.kbps()}; };
    const Fine start = std::max(now - time_for(shape.burst_bytes), busy_until_);
    if (start - now > shape.buffer) return std::nullopt;
    busy_until_ = start + time_for(static_cast<double>(packet_bytes));
    return std::max(now, std::chrono::ceil<Duration>(busy_until_));
  }

  Duration busy_until() const { return std::chrono::ceil<Duration>(busy_until_); }

 private:
  // A small packet takes under a microsecond on a fast link, so rounding each one would change the rate.
  using Fine = std::chrono::duration<double, std::micro>;
  Fine busy_until_ = -24h;
};

}  // namespace tidemesh::lab
