#pragma once

#include <optional>
#include <utility>

#include "base/time.h"

namespace tidemesh {

// One datagram's way over a link.
struct Passage {
  Instant at;         // when it left this host, or arrived here
  Duration apparent;  // arrival less sending, each on its own host's clock
};

// Keeps the quickest of many passages. The least delay is steady where the mean is not, so the rest say
// nothing more about the clocks.
class Quickest {
 public:
  void add(Passage passage) {
    if (!best_ || passage.apparent - best_->apparent < (passage.at - best_->at) / kAgeForDelay)
      best_ = passage;
  }
  // The quickest since the last call.
  std::optional<Passage> take() { return std::exchange(best_, std::nullopt); }

 private:
  static constexpr int kAgeForDelay = 200;  // a bound loses 0.5% of its age: see ClockInterval

  std::optional<Passage> best_;
};

}  // namespace tidemesh
