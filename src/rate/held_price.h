#pragma once

#include "base/rate.h"

namespace tidemesh {

// Holds still a price that rests on one uplink. That moves by a third as gateways, parity and control
// traffic come and go, where a region's averages out. The uplink's reserve takes up the difference.
class HeldPrice {
 public:
  // Call about ten times a second. See Upheaval for `news`.
  Rate update(Instant now, Rate price, bool news);

 private:
  Rate held_;
  Instant follows_until_ = kLongAgo;
  Instant astray_since_ = kNever;
};

}  // namespace tidemesh
