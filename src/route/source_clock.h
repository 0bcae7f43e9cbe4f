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
  // What receivers take off the deadline, for their clocks and for lopsided last miles.
  static constexpr Duration kUsualMargin = 8ms;

  // Takes the new reading, but keeps the old estimate while that is the surer and the new one bears it out.
  // One whose low end lies above the new middle is not borne out: a new link can be too sure of itself.
  void learn(Instant now, ClockInterval reading) {
    const std::optional<ClockInterval> known = at(now);
    if (known && known->uncertainty + known->unseen_fall < reading.uncertainty + reading.unseen_fall &&
        known->offset - known->uncertainty <= reading.offset &&
        reading.offset - reading.uncertainty <= known->offset + known->uncertainty) {
      // What is proven is always the newest, and a queue that has only now shown itself may be in both.
      reading = {known->offset,
                 known->uncertainty,
                 known->unseen_fall,
                 std::max(reading.unevenness, known->unevenness),
                 std::max(reading.way_back + known->offset - reading.offset, 0us),
                 std::max(reading.fall_rate, known->fall_rate)};
    }
    reading_ = reading.checked();
    read_at_ = now;
  }

  bool is_sure(Instant now) const {
    const std::optional<ClockInterval> known = at(now);
    return known && known->uncertainty <= kMostLastingUncertainty;
  }

  std::optional<ClockInterval> at(Instant now) const {
    if (now - read_at_ > kLifetime) return std::nullopt;
    return reading_.aged(now - read_at_);
  }

  // The source's, as the latest feed has them.
  WallLeads wall_leads;

 private:
  static constexpr Duration kLifetime = 4s;

  ClockInterval reading_;
  Instant read_at_ = kLongAgo;
};

}  // namespace tidemesh
