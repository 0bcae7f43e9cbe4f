#pragma once

#include <map>

#include "meeting/log.h"
#include "mesh/mesh.h"

namespace tidemesh::overview {

// Chooses whom a node gives its digest to. All members rank each other alike, and each picks one who ranks
// higher, near it if it can. So they form a tree without a word: a few strong members sum up each region, and
// the highest of all has the whole meeting.
class Tree {
 public:
  Tree(Mesh& mesh, const meeting::Log& log) : mesh_(mesh), log_(log) {}

  // Call about once a second, and when the parent's link has gone down.
  void review(Instant now);
  void forget(Peer peer);

  // Nothing at the root.
  std::optional<Peer> parent() const { return parent_; }
  // Whether the parent is in this node's own region.
  bool is_near() const { return is_near_; }

 private:
  uint64_t rank(const Member& member) const;
  void dial_root(Instant now);

  Mesh& mesh_;
  const meeting::Log& log_;
  std::optional<Peer> parent_;
  bool is_near_ = false;
  std::optional<Peer> dialled_;
  Instant dial_again_at_ = kLongAgo;
  std::map<Peer, Instant> unanswered_;  // when each was given up
};

}  // namespace tidemesh::overview
