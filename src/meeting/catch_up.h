#pragma once

#include <map>

#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Decides when a node that has just started, perhaps from an old or empty disk, has the latest orders. One
// member's word is not enough unless it is a chair's: that member may be the one who was removed.
class CatchUp {
 public:
  // A founder has nothing to catch up with.
  CatchUp(bool founder, Instant now) : founder_(founder), done_(founder), started_at_(now) {}

  struct Answer {
    bool in_step = false;  // it has the same orders as this node
    bool caught_up = false;
    bool chair = false;
  };
  void note(Instant now, Peer from, Answer answer);
  // It has learnt another order, so any disagreement may only be a fetch that is not over.
  void note_progress(Instant now) {
    if (disputed_since_ != kNever) disputed_since_ = now;
  }
  void forget(Peer peer) { asked_.erase(peer); }
  // The linked members whose turn it is to be asked, or asked again.
  std::vector<Peer> take_due(Instant now, const Mesh& mesh);

  bool done() const { return done_; }
  // It has tried for long enough to believe that nobody else is there yet.
  bool has_searched(Instant now) const;
  // It may still be fetching the rest of the log.
  bool is_newcomer(Instant now) const;

 private:
  struct Asked {
    Instant again_at = kLongAgo;
    std::optional<Answer> answer;
  };

  void review(Instant now);

  bool founder_;
  bool done_;
  Instant started_at_;
  Instant disputed_since_ = kNever;
  std::map<Peer, Asked> asked_;
};

}  // namespace tidemesh::meeting
