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
    heard_at_ = now;
    if (known && known->uncertainty < reading.uncertainty &&
        std::chrono::abs(known->offset - reading.offset) <= known->uncertainty + reading.uncertainty) {
      return;
    }
    reading_ = reading;
    read_at_ = now;
  }

  std::optional<ClockOffset> at(Instant now) const {
    if (now - heard_at_ > kLifetime) return std::nullopt;
    const Duration wander = std::min(reading_.wander, ClockOffset::kMostWander);
    return ClockOffset{reading_.offset,
                       reading_.uncertainty + from_ms(to_ms(wander) * to_seconds(now - read_at_)), wander};
  }

 private:
  static constexpr Duration kLifetime = 4s;

  ClockOffset reading_;
  Instant read_at_ = kLongAgo;
  Instant heard_at_ = kLongAgo;  // any reading, kept or not
};

}  // namespace tidemesh
