#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace tidemesh {

// Whether one link's path carries wide datagrams, found as in RFC 8899: nothing is believed but the arrival
// of a datagram that was padded to the full size, of which the peer tells with its next timing.
//
// A path is narrow until a probe has passed. From then on a few of the wide datagrams that go anyway are
// padded, and it is narrow again when those stop arriving.
class PathMtu {
 public:
  bool is_wide() const { return is_wide_; }

  // For when a wide datagram would be of use. Whether to send a probe, which is then taken to have left.
  bool poll_probe(Instant now) {
    if (is_wide_ || now < probe_at_) return false;
    probe_at_ = now + probe_wait_;
    probe_wait_ = std::min(2 * probe_wait_, kLongestProbeWait);
    return true;
  }
  // Whether the wide datagram that is about to leave is to be padded, which it is then taken to be.
  bool poll_check(Instant now) {
    if (now < checked_at_ + kCheckEvery) return false;
    checked_at_ = now;
    if (++unconfirmed_ == kLostInARow) in_doubt_since_ = now;
    return true;
  }
  // The peer's timing has come. It tells of what left here before `covers`.
  void on_report(Instant covers, bool padded_arrived) {
    if (!padded_arrived && covers <= in_doubt_since_) return;
    is_wide_ = padded_arrived;
    unconfirmed_ = 0;
    in_doubt_since_ = kNever;
    probe_wait_ = kFirstProbeWait;
  }

  void on_padded_arrival() { padded_arrived_ = true; }
  // For this end's next timing.
  bool take_report() { return std::exchange(padded_arrived_, false); }

 private:
  static constexpr Duration kFirstProbeWait = 300ms;
  static constexpr Duration kLongestProbeWait = 60s;
  // Padding is about 50 bytes. A false alarm costs a probe, and split symbols for a round trip.
  static constexpr Duration kCheckEvery = 150ms;
  static constexpr int kLostInARow = 3;

  bool is_wide_ = false;
  bool padded_arrived_ = false;
  int unconfirmed_ = 0;
  Instant checked_at_ = kLongAgo;
  Instant in_doubt_since_ = kNever;
  Instant probe_at_ = kLongAgo;
  Duration probe_wait_ = kFirstProbeWait;
};

}  // namespace tidemesh
