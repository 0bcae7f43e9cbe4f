#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// Turns times between the host clock, by which the node works, and the clock of the local API, which a time
// daemon may be slewing.
//
// While the API's clock runs slow, a frame's age reads short on it and the time that is left reads long. Both
// are put right. While it runs fast they err on the safe side, and are left so, since the slew may end.
class ApiClock {
 public:
  // `lead` is that of the API's clock. Call it just before turning any times.
  void read(Instant host, Duration lead) {
    now_ = host;
    if (std::chrono::abs(lead - lead_) > kNoise) lead_ = lead;
    if (host - measured_at_ < kRateOver) return;
    const Duration lost = measured_lead_ - lead_;
    rate_ = measured_at_ == kLongAgo || lost < kLeastLost
                ? 1
                : std::max(1 - to_ms(lost) / to_ms(host - measured_at_), kSlowest);
    measured_at_ = host;
    measured_lead_ = lead_;
  }

  Instant to_api(Instant host) const { return host + lead_ - part_of(host - now_, 1 - rate_); }
  Instant to_host(Instant api) const { return api - lead_ - part_of(now_ + lead_ - api, 1 / rate_ - 1); }

 private:
  static constexpr Duration kNoise = 50us;  // below which a time goes there and back unchanged
  static constexpr Duration kRateOver = 100ms;
  static constexpr Duration kLeastLost = 200us;
  static constexpr double kSlowest = 0.8;  // Linux allows a tenth

  static Duration part_of(Duration time, double share) {
    return from_ms(to_ms(std::clamp<Duration>(time, 0s, 1h)) * share);
  }

  Instant now_;
  Duration lead_{};  // of the API's clock
  double rate_ = 1;  // of the API's clock, up to 1
  Instant measured_at_ = kLongAgo;
  Duration measured_lead_{};
};

}  // namespace tidemesh
