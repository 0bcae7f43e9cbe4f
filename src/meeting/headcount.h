#pragma once

#include <map>
#include <set>

#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Decides when a node that has caught up with the orders also knows who is there: the mesh's list of members,
// and the signals, which tell of guests, hands, cameras and recordings. Media does not wait for that.
//
// It only listens to the comparisons that go on anyway. Any member can keep those from ever matching, so the
// wait also ends once it has heard of nobody new for a while. But only a match makes it sure.
class Headcount {
 public:
  explicit Headcount(bool founder) : has_signals_(founder), done_(founder), is_sure_(founder) {}

  // That member has no signal that this node lacks. It is `complete` if it says that it has them all.
  void note_same_signals(Peer from, bool complete, bool chair);
  // A signal of somebody who is listed has been fetched.
  void note_fetched(Instant now, const PeerId& author);
  // Call while the node is in, and has the orders. A list that matched before `trusted_from` may be old.
  void review(Instant now, const Mesh& mesh, Instant trusted_from);

  bool has_signals() const { return has_signals_; }
  bool done() const { return done_; }
  bool is_sure() const { return is_sure_; }

 private:
  bool has_signals_;
  bool done_;
  bool is_sure_;
  std::optional<Instant> began_at_;
  Instant learned_at_ = kLongAgo;
  size_t most_listed_ = 0;
  std::set<PeerId> authors_;
  std::map<Peer, size_t> agreeing_;  // and for how many witnesses each counts
};

}  // namespace tidemesh::meeting
