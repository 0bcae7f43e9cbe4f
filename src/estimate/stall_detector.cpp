#include "estimate/stall_detector.h"

#include <algorithm>
#include <utility>

namespace tidemesh {
namespace {

// Frames come in clumps, and a busy host takes them in batches of up to 5 ms.
constexpr double kUsualGaps = 16;
constexpr Duration kShortestStall = 8ms;
constexpr double kGapsRemembered = 128;
constexpr Duration kMemory = 15s;
// One large frame has more datagrams than are remembered. A node that is silent for so much of the time is
// sent its datagrams in bursts: bad Wi-Fi stalls for a tenth at most.
constexpr double kMostSilentShare = 1.0 / 3;
constexpr Duration kSilenceMemory = 2s;

}  // namespace

bool StallDetector::is_stall(Duration silence) const {
  return silence > kShortestStall && silence < kLongestStall && to_ms(silence) > kUsualGaps * usual_gap_ms_ &&
         silent_share_ < kMostSilentShare;
}

void StallDetector::on_datagram(Instant now) {
  const Duration gap = now - std::exchange(heard_at_, now);
  const double gap_ms = to_ms(std::min(gap, kLongestStall));
  share_ += ((gap > kNoticedBeyond && is_stall(gap)) - share_) * gap_ms / to_ms(kMemory);
  silent_share_ += ((gap > kNoticedBeyond) - silent_share_) * gap_ms / to_ms(kSilenceMemory);
  usual_gap_ms_ += (gap_ms - usual_gap_ms_) / kGapsRemembered;
}

}  // namespace tidemesh
