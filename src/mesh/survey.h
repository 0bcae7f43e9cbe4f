#pragma once

#include "mesh/dialer.h"

namespace tidemesh {

// A member whose round trip is known. A lower cost is better: it is the round trip, less a bonus for
// strength.
struct Candidate {
  Peer peer;
  float cost_ms;
  Reach reach;
};
using Candidates = std::vector<Candidate>;

// Leaves the cheapest first.
void keep_cheapest(Candidates& candidates, size_t count);

// Finds out who is near, by timing knocks, which cost neither end any state or public-key work. Open members
// are timed first. The others name the open members nearest to them, as anchors, and so need be timed only if
// those are near: the search descends without a question being asked.
class Survey {
 public:
  Survey(RunTag own_run, const Directory& directory, const Links& links, Knocker& knocker, Dialer& dialer,
         const Reachability& reachability)
      : own_run_(own_run),
        directory_(directory),
        links_(links),
        knocker_(knocker),
        dialer_(dialer),
        reachability_(reachability) {}

  void member_changed(Peer peer);
  void forget(Peer peer);
  void handle(Instant now, Instant arrived, Peer peer, const Address& from, const Answer& answer);

  // Knocks at up to `most` members, those first that are likeliest to cost less than `cost_to_beat_ms`.
  // Returns at how many of those, counting any that must wait for the uplink.
  size_t explore(Instant now, float cost_to_beat_ms, size_t most);
  // Those that are linked or pursued, and those in the next window, which explore() then goes through too.
  Candidates candidates(Instant now);
  // Its own, if it has been timed. Otherwise that of its nearest anchor that has.
  std::optional<Duration> likely_rtt(Peer peer) const;
  // Wants a link to a member. False once that has failed for so long that it is no candidate for a while.
  bool pursue(Instant now, Peer peer);
  // This node may have been cut off, so whoever has not answered is worth trying again at once.
  void forgive_silence();

 private:
  static constexpr float kUnknown = std::numeric_limits<float>::infinity();

  // Compact, because a window of them is gone through several times a second.
  struct Record {
    float rtt_ms = kUnknown;
    float bonus_ms = 0;
    Instant knock_again_at = kLongAgo;
    std::optional<Peer> anchor;  // its nearest
    bool anchored_here = false;
    bool present = false;
    Reach reach = Reach::unknown;
    uint8_t unanswered = 0;
  };

  size_t window_end() const;
  float likely_cost_ms(const Record& record) const;
  void find_anchor(Peer peer);
  void knock(Instant now, Peer peer);

  RunTag own_run_;
  const Directory& directory_;
  const Links& links_;
  Knocker& knocker_;
  Dialer& dialer_;
  const Reachability& reachability_;
  std::vector<Record> records_;  // by handle
  size_t window_start_ = 0;
  std::map<Peer, Instant> pursued_since_;
};

}  // namespace tidemesh
