#pragma once

#include <deque>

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
  void forget(Peer peer) { contact(peer) = {}; }

  // For a member who is catching up.
  void show_recorders(Instant now, Peer to);
  void show_goodbyes(Instant now, Peer to);
  // For one who has caught up, and has other orders.
  void repeat_barriers(Instant now, Peer to);
  // Call before each summary.
  void show_barrier(Instant now, Peer to);

 private:
  struct Contact {
    Instant repeated_at = kLongAgo;
    Instant shown_barrier_at = kLongAgo;
    Instant shown_recorders_at = kLongAgo;
    Instant shown_goodbyes_at = kLongAgo;
    Instant shown_leavers_at = kLongAgo;
    size_t barriers_shown = 0;
    bool is_blank = false;   // it could not check an order, and gives up no claim
    bool is_behind = false;  // by its last summary, it is catching up and has other orders
  };

  Contact& contact(Peer peer);

  const Log& log_;
  const Mesh& mesh_;
  Outbox& outbox_;
  std::vector<Contact> contacts_;                     // by peer
  std::deque<std::pair<EntryId, Instant>> barriers_;  // the latest, and when each came
};

}  // namespace tidemesh::meeting
