#pragma once

#include <optional>

#include "mesh/peer.h"

namespace tidemesh {

// The offset from a source's clock to this host's. It is the sum of the link offsets along the chain of
// subscriptions, which are long-lived and well measured; the relays' clocks play no part.
class SourceClock {
 public:
  // Keeps whichever is the surer, the new reading or the old one, unless they cannot both be true.
  void learn(Instant now, ClockOffset reading) {
    const std::optional<ClockOffset> known = at(now);
    if (known && known->uncertainty < reading.uncertainty &&
        std::chrono::abs(known->offset - reading.offset) <= known->uncertainty + reading.uncertainty) {
      return;
    }
    reading_ = reading;
    read_at_ = now;
  }

  std::optional<ClockOffset> at(Instant now) const {
    const Duration since = now - read_at_;
    if (since > kLifetime) return std::nullopt;
    return ClockOffset{reading_.offset, reading_.uncertainty + since / kDriftDivisor};
  }

 private:
  static constexpr Duration kLifetime = 4s;
  static constexpr int kDriftDivisor = 500;  // two clocks, each up to 1,000 ppm out

  ClockOffset reading_;
  Instant read_at_ = kLongAgo;
};

}  // namespace tidemesh
