#pragma once

#include "mesh/anchors.h"

namespace tidemesh {

// Chooses the links that the mesh keeps for its own sake: neighbours to relay through, anchors to be reached
// through, and a few far members, which make gossip quick and offer a way around a partial cut.
class Neighbourhood {
 public:
  Neighbourhood(OwnAnnouncement& self, const Directory& directory, Links& links, Dialer& dialer,
                Survey& survey, uint64_t seed, Instant now);

  // The answer to this node's request for introductions has come.
  void note_introduced(Instant now) { introduced_at_ = std::min(introduced_at_, now); }
  void link_changed(Instant now, Peer peer);
  void note_lost(Instant now, Peer peer);
  void forget(Instant now, Peer peer);
  // There is nobody to search among.
  void settle();

  void handle_timeout(Instant now);
  Instant next_wake() const { return next_wake_; }

  bool settled() const { return settled_; }
  std::span<const Peer> neighbours() const { return neighbours_; }

 private:
  bool is_lonely(Instant now) const;
  void ask_door(Instant now);
  void search(Instant now, const Candidates& ranked, bool busy);
  // Returns what a member must cost less than to be chosen.
  float choose_neighbours(Instant now, Candidates& candidates);
  void choose_far(Instant now);
  void list_neighbours();

  OwnAnnouncement& self_;
  const Directory& directory_;
  Links& links_;
  Dialer& dialer_;
  Survey& survey_;
  Anchors anchors_;
  Random random_;
  Instant next_wake_;

  bool settled_ = false;
  Instant first_link_at_ = kNever;
  Instant introduced_at_ = kNever;
  Instant ask_again_at_ = kLongAgo;
  Instant lonely_at_ = kLongAgo;  // a search follows, though the node may have settled
  Instant busy_at_ = kLongAgo;
  std::vector<Peer> asked_;

  std::vector<Peer> chosen_;
  std::vector<Peer> neighbours_;
  std::vector<Peer> far_;
  size_t members_at_far_draw_ = 0;
};

}  // namespace tidemesh
