#pragma once

#include "mesh/gossip.h"

namespace tidemesh {

// Floods each node's latest SpeechLevels over the gossip links. Nothing fetches a lost one: its origin sends
// the next within a second.
class LevelGossip {
 public:
  LevelGossip(const OwnAnnouncement& self, const Directory& directory, Links& links, Gossip& gossip,
              Counters& counters)
      : self_(self), directory_(directory), links_(links), gossip_(gossip), counters_(counters) {}

  void publish(Instant now, std::vector<SpeechLevel> voices);
  void handle(Instant now, Peer from, SpeechLevels levels);
  // This node's own come back too.
  std::optional<SpeechLevels> poll();
  void forget(Peer origin) { origins_.erase(origin); }

 private:
  struct Origin {
    uint32_t version = 0;
    Allowance allowance;
  };

  Bytes signed_part(const SpeechLevels& levels) const;
  void spread(Instant now, SpeechLevels levels, std::optional<Peer> from);

  const OwnAnnouncement& self_;
  const Directory& directory_;
  Links& links_;
  Gossip& gossip_;
  Counters& counters_;
  uint32_t version_ = 0;
  std::map<Peer, Origin> origins_;
  std::deque<SpeechLevels> unread_;
};

}  // namespace tidemesh
