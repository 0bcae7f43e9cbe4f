#pragma once

#include "base/rate.h"

namespace tidemesh {

// Holds still a price that rests on one uplink. That wanders by a fifth as gateways, parity and control
// traffic come and go, where a region's averages out. The uplink's reserve takes up the difference.
class HeldPrice {
 public:
  // Call about ten times a second.
  Rate update(Instant now, Rate price);

 private:
  Rate held_;
  Instant moved_at_ = kLongAgo;
  Instant astray_since_ = kNever;
};

}  // namespace tidemesh
