#include "files/headroom.h"

#include <cmath>

#include "base/ramp.h"
#include "governor/governor.h"

namespace tidemesh::files {
namespace {

// The call needs this many times its mean rate, for key frames and repair.
constexpr double kCallPeaks = 1.25;
constexpr double kShareOfRoom = 0.55;
// The call takes all that there is of a short line, and is planned to leave at least this.
constexpr double kLeastShareOfLine = 0.04;
// On a line that the call fills to three quarters, its own key frames make queues. Files may have this much
// regardless: without it, some in the daily call were still waiting for 10 MB after a minute.
constexpr double kSureShareOfUnused = 0.35;
constexpr double kMostSureShareOfLine = 0.08;
constexpr double kStrainFromMs = 0.8;
constexpr double kStrainAtMs = 2.5;

// Wi-Fi that stalls passes for lateness too, so files do not stop for it.
double share_while_late(const Mesh& mesh) { return std::lerp(1.0, 0.2, mesh.governor().shared_lateness()); }

}  // namespace

Rate spare_upload(const Mesh& mesh, const Uplink& uplink) {
  const Rate capacity = uplink.capacity_with_guests();
  const Rate spare = (capacity - uplink.upload() * kCallPeaks) * share_while_late(mesh);
  return std::max(spare, capacity * kLeastShareOfLine);
}

Rate DownlinkHeadroom::room() const {
  const std::optional<ShortDownlink>& shortage = uplink_.site().gateways_report().shortage;
  const Rate line = shortage ? shortage->allowance : mesh_.inflow().shown();
  // Bursts that fill the line show nothing new, and key frames wait in them.
  const double strain = ramp(to_ms(mesh_.downlink_strain()), kStrainFromMs, kStrainAtMs);
  const Rate room = (line - call_ * kCallPeaks) * kShareOfRoom * share_while_late(mesh_) * (1 - strain / 2);
  const Rate least =
      std::clamp((line - call_) * kSureShareOfUnused, line * kLeastShareOfLine, line * kMostSureShareOfLine);
  return std::max(std::min(room, throttle_.rate()), least);
}

size_t DownlinkHeadroom::begin_round(Instant now, std::optional<Duration> queue) {
  const Duration length = now - std::exchange(began_at_, now);
  const uint64_t total = mesh_.inflow().total_bytes();
  const double others = static_cast<double>(total - std::exchange(bytes_before_, total)) -
                        static_cast<double>(std::exchange(arrived_, 0)) * kBlockOnLine;
  const Rate used = rate_of_blocks(std::exchange(asked_, 0));
  // After a rest, the call is taken to fill the line until it has been measured.
  if (length > 5 * kRound || length <= 0s) {
    call_ = mesh_.inflow().shown();
    return 0;
  }
  call_ = call_ * 0.75 + Rate::of(std::max(others, 0.0), length) * 0.25;
  if (queue && used > Rate{}) throttle_.update(now, *queue, used);
  credit_ = std::min(credit_, 1.0) + room().bytes_in(kRound) / kBlockOnLine;
  return static_cast<size_t>(credit_);
}

}  // namespace tidemesh::files
