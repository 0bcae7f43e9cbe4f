#pragma once

#include <deque>
#include <set>

#include "meeting/log.h"
#include "meeting/outbox.h"

namespace tidemesh::meeting {

// Sends a member who is behind the few entries that cannot wait for a comparison, which takes several
// letters: those that keep somebody out, and those that say who records.
class Briefing {
 public:
  Briefing(const Log& log, const Mesh& mesh, Outbox& outbox) : log_(log), mesh_(mesh), outbox_(outbox) {}

  // A removal or closing that is news to this node.
  void note_barrier(Instant now, EntryId name);
  void note(Peer from, const Summary& theirs);
  void forget(Peer peer) { contacts_.erase(peer); }

  // For a member who is catching up.
  void show_recorders(Instant now, Peer to);
  void show_goodbyes(Instant now, Peer to);
  // For one who has caught up, and has other orders.
  void repeat_barriers(Instant now, Peer to);
  // Call before each summary.
  void show_barrier(Instant now, Peer to);
  // How many goodbyes that member has to be shown before it may go by a summary.
  size_t goodbyes_for(Peer to) { return contacts_[to].is_catching_up ? deciding_goodbyes().size() : 0; }

  // For this node, while it is catching up.
  void note_goodbye(Peer from, const Entry& goodbye);
  bool lacks_goodbyes(Peer from, const Summary& theirs) {
    return contacts_[from].seen.size() < theirs.goodbyes;
  }
  void forget_goodbyes(Peer from) { contacts_[from].seen.clear(); }

 private:
  struct Contact {
    Instant repeated_at = kLongAgo;
    Instant shown_barrier_at = kLongAgo;
    Instant shown_recorders_at = kLongAgo;
    Instant shown_goodbyes_at = kLongAgo;
    size_t barriers_shown = 0;
    size_t goodbyes_shown = 0;
    std::set<PeerId> seen;  // whose goodbyes it has shown this node
    bool is_catching_up = true;
    bool is_blank = false;   // it could not check an order, and gives up no claim
    bool is_behind = false;  // by its last summary, it is catching up and has other orders
  };

  std::vector<const Entry*> deciding_goodbyes();

  const Log& log_;
  const Mesh& mesh_;
  Outbox& outbox_;
  std::map<Peer, Contact> contacts_;
  std::deque<std::pair<EntryId, Instant>> barriers_;  // the latest, and when each came
  std::vector<Fingerprint> leavers_;
  std::pair<uint64_t, uint64_t> leavers_as_of_;  // the hashes of the orders and the badges
};

}  // namespace tidemesh::meeting
