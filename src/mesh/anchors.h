#pragma once

#include "mesh/survey.h"

namespace tidemesh {

// How often a member's upload would have to double before it could pass on all that a walled source sends.
float thinness(const Member& anchor, const Member& source);

// Chooses the few members through which others reach this node: near, strong and, if there are any, open.
// A change costs every member a signature check, so anchors that work are replaced only by far better ones.
class Anchors {
 public:
  Anchors(OwnAnnouncement& self, const Directory& directory, Links& links, Dialer& dialer, Survey& survey)
      : self_(self), directory_(directory), links_(links), dialer_(dialer), survey_(survey) {}

  void review(Instant now, Candidates candidates);
  void note_lost(Instant now, Peer peer) { lost_at_[peer] = now; }
  void forget(Peer peer) {
    std::erase(anchors_, peer);
    lost_at_.erase(peer);
  }

  bool contains(Peer peer) const;
  bool has_open() const;

 private:
  // `linked` is in order of cost.
  bool need_changing(Instant now, const Candidates& linked) const;
  bool first_lets_it_down(const Candidates& linked) const;
  void change(Instant now, Candidates linked);

  OwnAnnouncement& self_;
  const Directory& directory_;
  Links& links_;
  Dialer& dialer_;
  Survey& survey_;
  std::vector<Peer> anchors_;
  std::map<Peer, Instant> lost_at_;  // of those that have not answered since
  Instant changed_at_ = kLongAgo;
};

}  // namespace tidemesh
