#pragma once

#include "mesh/links.h"
#include "mesh/wall_clock.h"

namespace tidemesh {

// Whether this node's wall clock is a witness: one that may say that a frame is older than timings make it.
// See journal/bug-late-on-lopsided-paths.md.
//
// The two ends of each link tell each other what their wall clocks read. Together those imply a clock offset,
// which causality allows or refutes. A clock that is right is refuted only by one that is wrong, so one that
// is refuted on many links is wrong itself, and would cost frames for nothing. But the many may be the ones
// that are wrong, so a clock that a time daemon holds is a witness whatever they say.
class WallWitness {
 public:
  explicit WallWitness(Links& links) : links_(links) {}

  // By how much the wall clock is ahead of the host clock.
  void set_lead(Instant now, Duration lead) { clock_.read(now, lead); }
  void set_synchronised(bool synchronised) { synchronised_ = synchronised; }
  // Those of its readings that are witnesses.
  WallLeads leads() const;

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

  // The links' word on one reading.
  struct Verdict {
    size_t allowing = 0;
    bool refuted = false;  // by most
    bool is_witness = true;
  };

  Exchange& exchange(Peer peer);
  Verdict count_votes(Duration lead);
  void tell(Instant now, Peer peer, const WallReading& reading);

  Links& links_;
  std::vector<Exchange> exchanges_;  // by peer
  WallClock clock_;
  bool synchronised_ = false;
  Verdict of_present_;
  Verdict of_former_;
  Instant review_at_ = kLongAgo;
};

}  // namespace tidemesh
