#pragma once

#include <optional>

#include "base/time.h"

namespace tidemesh {

// The share of its cameras that a receiver takes when the relays near it are short even though the sources
// have come down as far as they will. Mostly all of them: cutting rates comes first.
class Ration {
 public:
  // `room` is the share that its upstreams say would fit; above 1 if there is some to spare.
  // Call about ten times a second.
  void update(Instant now, std::optional<double> room);
  double share() const { return share_; }

 private:
  double share_ = 1;
  Instant updated_at_ = kLongAgo;
  Instant short_since_ = kNever;
  double grows_from_ = 1;  // the least room since it last grew
  Instant grew_at_ = kLongAgo;
};

}  // namespace tidemesh
