#pragma once

#include <array>
#include <vector>

#include "governor/peer_health.h"

namespace tidemesh {

// Judges each peer by what arrives through it against what should have, so that one that has crashed, paused,
// gone mute or lies is the same case.
//
// It is a cumulative sum test. A miss adds the log of how much likelier it is from a failed peer than from a
// sound one, an arrival takes off likewise, and the peer has failed when the sum passes one threshold. So a
// clean path needs few misses, and a path that loses in runs needs many. Only work can show that it has
// recovered. So its mark lapses, lasts twice as long if it is repeated, and leaves it on trial.
class FailureDetector {
 public:
  // Each is judged by itself, or a peer could make up for one with another.
  enum class Duty : uint8_t {
    deliver,  // the frames that it says it has, to this node
    relay,    // the symbols that this node gives it, to others
  };

  FailureDetector(PeerHealth& health, Duration deadline) : health_(health), deadline_(deadline) {}
  void set_deadline(Duration deadline) { deadline_ = deadline; }

  // `chance` is that of such a miss if the peer is sound. One that another member reports counts only if the
  // miss before had another `witness`, so that nobody can have a peer given up by itself.
  void on_missed(Instant now, Peer peer, Duty duty, double chance, std::optional<Peer> witness = {});
  void on_arrived(Peer peer, Duty duty, double chance);
  // From 0 to 1. While most peers are late together, a miss says little of any one of them.
  void set_lateness(double level) { lateness_ = level; }
  bool is_suspected(Peer peer, Duty duty) const;
  void forget(Peer peer);

  // The same test for probes, of which one answer settles it: how many must go unanswered in a row. `loss` is
  // over the round trip, and `persistence` is the chance that one loss follows another.
  static int probes_to_fail(double loss, double persistence);

  // How much longer than usual to wait before anything counts as missed. Where processors are full, answers
  // are late, and each false verdict makes more work for all: see journal/false-verdicts.md.
  Duration allowance(Instant now) const;
  void on_false_verdict(Instant now);

 private:
  struct Record {
    float evidence = 0;
    uint8_t verdicts = 0;  // in a row
    std::optional<Peer> witness;
  };

  Record& record(Peer peer, Duty duty);

  PeerHealth& health_;
  Duration deadline_;
  std::vector<std::array<Record, 2>> records_;  // by peer and duty
  double lateness_ = 0;
  Duration allowance_{};
  Instant allowed_at_;
};

}  // namespace tidemesh
