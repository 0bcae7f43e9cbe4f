#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// A token bucket counted in time. It fills by a second each second, and holds one.
class Allowance {
 public:
  bool has(Instant now) const { return spent_until_ <= now; }
  void spend(Instant now, Duration cost) { spent_until_ = std::max(spent_until_, now - 1s) + cost; }

 private:
  Instant spent_until_ = kLongAgo;
};

}  // namespace tidemesh
