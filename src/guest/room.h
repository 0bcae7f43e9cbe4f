#pragma once

#include <optional>

#include "base/line_report.h"
#include "base/rate.h"

// How many guests a node takes, which node a guest takes, and how much each guest is sent.
namespace tidemesh::guest {

// The part of an uplink that guests may have. The rest keeps their host a member, and lets its camera out.
inline Rate room_in(Rate capacity) { return capacity * 0.7; }

// What is set aside for each guest in a meeting with so many cameras.
Rate usual_need(size_t cameras);

// For one of `guests`, each with that need. Nothing if they do not fit. It grows as a queue's wait does, up
// to the deadline, so a near host wins until it is nearly full.
std::optional<Duration> price_of(size_t guests, Rate need, Rate room, Duration deadline);

// A guest takes the host where this is least. web/src/guest/hosts.ts does the same.
inline Duration cost_of(Duration rtt, Duration price) { return rtt + price; }

// What one guest's downlink carries. Random loss does not lower it; a queue or heavy loss does.
class Downlink {
 public:
  // The limit never falls below `least`: by default, speech and one camera.
  Downlink() = default;
  explicit Downlink(Rate least) : least_(least) {}

  // Reports come several times a second.
  void add(Instant now, const LineReport& report, Duration deadline);
  // Nothing while it carries all that it is sent.
  std::optional<Rate> limit() const { return limit_; }
  // Nothing until measured.
  std::optional<Duration> rtt() const;

 private:
  std::optional<Rate> limit_;
  std::optional<Rate> least_;
  Instant reported_at_ = kLongAgo;
  Instant strained_since_ = kNever;
  size_t strained_bytes_ = 0;
  // The least round trip lately and before that, so that a longer path is believed in the end.
  Duration least_rtt_ = Duration::max();
  Duration least_rtt_before_ = Duration::max();
  Instant forget_at_ = kLongAgo;
};

}  // namespace tidemesh::guest
