#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// A token bucket counted in time. It fills by a second each second, and holds `depth`.
class Allowance {
 public:
  bool has(Instant now) const { return spent_until_ <= now; }
  Instant next() const { return spent_until_; }
  void spend(Instant now, Duration cost, Duration depth = 1s) {
    spent_until_ = std::max(spent_until_, now - depth) + cost;
  }

 private:
  Instant spent_until_ = kLongAgo;
};

}  // namespace tidemesh
