#pragma once

#include "base/time.h"

namespace tidemesh {

// Tells a real change from a price's own wandering, by watching what no price can move: how much upload there
// is for each copy that is wanted. Rates follow their prices only for a few seconds after such news.
class Upheaval {
 public:
  // Call about ten times a second. `supply` is the logarithm of that, in any unit.
  void observe(Instant now, double supply);
  bool is_news(Instant now) const;

 private:
  double usual_ = 0;
  Instant observed_at_ = kLongAgo;
  Instant stepped_at_ = kLongAgo;
};

}  // namespace tidemesh
