#pragma once

#include "mesh/dialer.h"

namespace tidemesh {

// Finds out who is near, by timing knocks, which cost neither end any state or public-key work. Open members
// are timed first. The others name the open members nearest to them, as anchors, and so need be timed only if
// those are near: the search descends without a question being asked.
class Survey {
 public:
  // A member whose round trip is known. A lower cost is better: it is the round trip, less a bonus for
  // strength.
  struct Candidate {
    Peer peer;
    float cost_ms;
    Reach reach;
  };

  Survey(RunTag own_run, const Directory& directory, const Links& links, Knocker& knocker,
         const Reachability& reachability)
      : own_run_(own_run),
        directory_(directory),
        links_(links),
        knocker_(knocker),
        reachability_(reachability) {}

  void member_changed(Peer peer);
  void forget(Peer peer);
  // For one that seemed near but cannot be linked to: it is no candidate until it has answered again, later.
  void disregard(Instant now, Peer peer);
  void handle(Instant now, Instant arrived, Peer peer, const Address& from, const Answer& answer);

  // Knocks at up to `most` members, those first that are likeliest to cost less than `cost_to_beat_ms`.
  // Returns at how many of those.
  size_t explore(Instant now, float cost_to_beat_ms, size_t most);
  std::vector<Candidate> candidates(Instant now);

 private:
  static constexpr float kUnknown = std::numeric_limits<float>::infinity();

  // Compact, because all of them are gone through several times a second.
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

  float likely_cost_ms(const Record& record) const;
  void find_anchor(Peer peer);
  void knock(Instant now, Peer peer);

  RunTag own_run_;
  const Directory& directory_;
  const Links& links_;
  Knocker& knocker_;
  const Reachability& reachability_;
  std::vector<Record> records_;  // by handle
};

}  // namespace tidemesh
