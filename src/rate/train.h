#pragma once

#include <optional>
#include <vector>

#include "base/rate.h"
#include "mesh/mesh.h"

namespace tidemesh {

// Full datagrams of padding that leave back to back, and the small timed ones behind them: its tails.
class Train {
 public:
  // By how much the time in a sample may have been rounded down.
  static constexpr Duration kStampError = 32us;

  Train(Instant now, size_t datagrams, Rate believed);
  // As many datagrams as hold other traffic up for 10 ms, which is also 1% of a second's bytes.
  static size_t usual_length(Rate believed);

  // Takes every outward sample, and says whether it was a tail.
  bool on_sample(const DelaySample& sample);
  // Whether that many tails have come and the rest have had their chance, or it is too late. Call every few
  // tens of milliseconds.
  bool poll_done(Instant now, size_t tails);

  size_t datagrams() const { return datagrams_; }
  double bytes() const;
  // How long after the train's start each had left the link, quickest first. Jitter only adds to that.
  const std::vector<Duration>& tails() const { return tails_; }

 private:
  Instant left_at_;
  size_t datagrams_;
  Duration expected_;
  std::vector<Duration> tails_;
  Instant enough_at_ = kNever;
};

}  // namespace tidemesh
