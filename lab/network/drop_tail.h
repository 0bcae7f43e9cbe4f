#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/rate.h"

namespace tidemesh::lab {

// One direction of a link and the first-in, first-out queue in front of it.
class DropTail {
 public:
  // When the packet's last bit has passed, or nothing if it would wait longer than `buffer` for its turn.
  std::optional<Duration> pass(Duration now, size_t packet_bytes, Rate rate, Duration buffer) {
    const Fine start = std::max<Fine>(now, busy_until_);
    if (start - now > buffer) return std::nullopt;
    busy_until_ = start + Fine{static_cast<double>(packet_bytes) * 8e3 / rate.kbps()};
    return std::chrono::ceil<Duration>(busy_until_);
  }

 private:
  // A small packet takes under a microsecond on a fast link, so rounding each one would change the rate.
  using Fine = std::chrono::duration<double, std::micro>;
  Fine busy_until_{};
};

}  // namespace tidemesh::lab
