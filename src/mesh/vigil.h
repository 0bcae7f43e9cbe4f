#pragma once

#include <set>

#include "mesh/dialer.h"
#include "mesh/gate.h"
#include "mesh/gossip.h"

namespace tidemesh {

// Notices members that have died without a word. Each node keeps a link to the next in the order of run tags,
// so everyone is watched, at a cost that does not grow with the meeting. One whom a NAT puts out of its
// watcher's reach is watched by its anchors, and all are by the one whom they watch. Long silence spreads as
// a suspicion, which a living member refutes. This is the slow path: routing goes by its links, and never
// waits for it.
class Vigil {
 public:
  Vigil(const OwnAnnouncement& self, Directory& directory, const Links& links, const Gate& gate,
        Dialer& dialer, Gossip& gossip, Instant now)
      : self_(self),
        directory_(directory),
        links_(links),
        gate_(gate),
        dialer_(dialer),
        gossip_(gossip),
        next_wake_(now) {}

  void member_changed(Peer peer);
  void forget(Peer peer) {
    walled_here_.erase(peer);
    watched_.erase(peer);
    missed_.erase(peer);
  }
  // Before anything is said of other members.
  void notice_sleep(Instant now);
  void handle_timeout(Instant now);
  Instant next_wake() const { return next_wake_; }

 private:
  struct Watched {
    Instant alive_at;
    Instant watched_at;
    Duration patience;
  };

  void watch_successors(Instant now);
  void watch_predecessor(Instant now);
  void watch_missed(Instant now);
  void watch_doubted_partners(Instant now);
  void keep_outsiders(Instant now);
  void sweep(Instant now);
  // Returns for how long it has shown no sign of life.
  Duration watch(Instant now, Peer peer, bool alive, Duration grace = {});
  bool can_link(Instant now, Peer peer) const;
  bool seems_alive(Instant now, Peer peer) const;
  bool has_living_anchor(const Member& member) const;

  const OwnAnnouncement& self_;
  Directory& directory_;
  const Links& links_;
  const Gate& gate_;
  Dialer& dialer_;
  Gossip& gossip_;
  std::map<Peer, Watched> watched_;
  std::set<Peer> missed_;  // watched members that may have fallen silent, and are not suspected yet
  std::set<Peer> walled_here_;  // behind symmetric NATs, with this node for an anchor
  Instant next_wake_;
  Instant sweep_at_ = kLongAgo;
};

}  // namespace tidemesh
