#pragma once

#include <optional>

#include "mesh/peer.h"

namespace tidemesh {

// The offset from a source's clock to this host's. It is the sum of the link offsets along the chain of
// subscriptions, which are long-lived and well measured; the relays' clocks play no part.
class SourceClock {
 public:
  // More is a new link's, and soon passes.
  static constexpr Duration kMostLastingUncertainty = 10ms;

  // Keeps whichever is the surer, the new reading or the old one, unless they cannot both be true. If the old
  // one seems too generous, it is made less sure until it is not. Taking the new one instead once blanked a
  // far viewer for 3 s, since a new link may claim nothing better than half its round trip.
  void learn(Instant now, ClockOffset reading) {
    std::optional<ClockOffset> known = at(now);
    if (too_generous(now, reading)) {
      known->uncertainty = known->offset - reading.offset + kMostLastingUncertainty;
      keep(now, *known);
    }
    heard_at_ = now;
    const bool agree =
        known && abs(reading.offset - known->offset) <= known->uncertainty + reading.uncertainty;
    if (!agree || known->uncertainty >= reading.uncertainty) keep(now, reading);
  }

  // Frames would be played late, were that reading exact.
  bool too_generous(Instant now, const ClockOffset& reading) const {
    const std::optional<ClockOffset> known = at(now);
    return known && known->offset - known->uncertainty > reading.offset;
  }

  bool is_sure(Instant now) const {
    const std::optional<ClockOffset> known = at(now);
    return known && known->uncertainty <= kMostLastingUncertainty;
  }

  std::optional<ClockOffset> at(Instant now) const {
    if (now - heard_at_ > kLifetime) return std::nullopt;
    return reading_.aged(now - read_at_);
  }

 private:
  static constexpr Duration kLifetime = 4s;

  void keep(Instant now, const ClockOffset& reading) {
    reading_ = reading;
    read_at_ = now;
  }

  ClockOffset reading_;
  Instant read_at_ = kLongAgo;
  Instant heard_at_ = kLongAgo;  // any reading, kept or not
};

}  // namespace tidemesh
