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

  // Keeps whichever is the surer, the new reading or the old one, unless they cannot both be true. Nor is the
  // old one kept if it seems too generous: a new link can be too sure of itself.
  void learn(Instant now, ClockOffset reading) {
    const std::optional<ClockOffset> known = at(now);
    if (known && known->margin() - known->unseen_fall < reading.margin() - reading.unseen_fall &&
        !too_generous(now, reading) &&
        reading.offset - known->offset <= known->uncertainty + reading.uncertainty) {
      // Only the estimate is kept. What is proven, and what the source says of itself, is always the newest.
      reading.way_back = std::max(reading.way_back + known->offset - reading.offset, Duration{});
      reading.unseen_fall = std::min(known->unseen_fall, fall_to_reach(*known, reading));
      reading.offset = known->offset;
      reading.uncertainty = known->uncertainty;
      reading.wander = known->wander;
      reading.runaway = std::max(reading.runaway, known->runaway);
      reading.queue_doubt = std::max(reading.queue_doubt, known->queue_doubt);
    }
    reading_ = reading;
    read_at_ = fall_read_at_ = now;
  }

  // Every timing limits that afresh, so it need not grow until the next reading is learnt.
  void learn_unseen_fall(Instant now, const ClockOffset& reading) {
    const std::optional<ClockOffset> known = at(now);
    if (!known) return;
    reading_.unseen_fall = std::min(known->unseen_fall, fall_to_reach(*known, reading));
    fall_read_at_ = now;
  }

  // A queue that has only now shown itself may have been in the old reading too.
  void doubt_at_least(Duration queue_doubt) {
    reading_.queue_doubt = std::max(reading_.queue_doubt, queue_doubt);
  }

  // Frames would be played late, were that reading exact.
  bool too_generous(Instant now, const ClockOffset& reading) const {
    const std::optional<ClockOffset> known = at(now);
    return known && known->offset - known->uncertainty > reading.offset;
  }

  bool ages_quickly() const { return reading_.runaway > Duration{}; }

  bool is_sure(Instant now) const {
    const std::optional<ClockOffset> known = at(now);
    return known && known->uncertainty <= kMostLastingUncertainty;
  }

  std::optional<ClockOffset> at(Instant now) const {
    if (now - read_at_ > kLifetime) return std::nullopt;
    ClockOffset known = reading_.aged(now - read_at_);
    known.unseen_fall = reading_.aged(now - fall_read_at_).unseen_fall;
    return known;
  }

 private:
  static constexpr Duration kLifetime = 4s;

  // What takes the low end of `kept` down to that of `fresh`.
  static Duration fall_to_reach(const ClockOffset& kept, const ClockOffset& fresh) {
    return std::max<Duration>(
        kept.offset - kept.uncertainty - (fresh.offset - fresh.uncertainty - fresh.unseen_fall), 1us);
  }

  ClockOffset reading_;
  Instant fall_read_at_ = kLongAgo;
  Instant read_at_ = kLongAgo;
};

}  // namespace tidemesh
