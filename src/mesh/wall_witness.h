#pragma once

#include "mesh/links.h"

namespace tidemesh {

// Whether this node's wall clock is a witness: one that may say that a frame is older than timings make it.
// See journal/bug-late-on-lopsided-paths.md.
//
// The two ends of each link tell each other what their wall clocks read. Together those imply a clock offset,
// which causality allows or refutes. A clock that is right is refuted only by one that is wrong, so one that
// is refuted on many links is wrong itself, and would cost frames for nothing.
class WallWitness {
 public:
  explicit WallWitness(Links& links) : links_(links) {}

  // By how much the wall clock is ahead of the host clock.
  void set_lead(Duration lead) { lead_ = lead; }
  // Nothing while the wall clock is no witness.
  std::optional<Duration> lead() const { return is_witness_ ? lead_ : std::nullopt; }

  void handle(Peer from, const WallReading& reading) { exchange(from).heard = reading; }
  void forget(Peer peer) { exchange(peer) = {}; }
  // It needs no wake-ups of its own.
  void handle_timeout(Instant now);

 private:
  struct Exchange {
    std::optional<WallReading> heard;
    std::optional<WallReading> told;
    Instant tell_at = kLongAgo;
    Duration pause{};
  };

  Exchange& exchange(Peer peer);
  void count_votes();
  void tell(Instant now, Peer peer);

  Links& links_;
  std::vector<Exchange> exchanges_;  // by peer
  std::optional<Duration> lead_;
  bool is_witness_ = true;
  bool refuted_ = false;
  Instant review_at_ = kLongAgo;
};

}  // namespace tidemesh
