#pragma once

#include "base/time.h"

namespace tidemesh {

// Notices when this node's Wi-Fi holds its datagrams, or its process loses its core. A node in a call hears
// from many others every millisecond or two, and they do not all fall silent by chance.
class StallDetector {
 public:
  // A longer silence is an outage or a pause, which is not to be ridden out.
  static constexpr Duration kLongestStall = 160ms;
  // About when a viewer takes a symbol for lost.
  static constexpr Duration kNoticedBeyond = 25ms;

  // For every datagram, when the node gets to see it.
  void on_datagram(Instant now);

  // If so, nobody else's silence means anything, and nothing that the node sends is going anywhere.
  bool is_stalled(Instant now) const { return is_stall(now - heard_at_); }
  // The share of the time that it has lately spent in stalls too long for others not to notice.
  double share() const { return share_; }

 private:
  bool is_stall(Duration silence) const;

  Instant heard_at_ = kLongAgo;
  double usual_gap_ms_ = to_ms(kLongestStall);
  double share_ = 0;
  double silent_share_ = 0;  // of the last few seconds, in stalls or not
};

}  // namespace tidemesh
