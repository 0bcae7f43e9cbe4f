#pragma once

#include "mesh/greeter.h"
#include "mesh/links.h"
#include "mesh/own_announcement.h"

namespace tidemesh {

// Gets knocks to members, through NATs too. A knock sent straight opens this node's NAT for the answer; a
// knock passed on by a member who is linked to the other gets past the other's, whose answer then opens it.
class Knocker {
 public:
  Knocker(const OwnAnnouncement& self, const Directory& directory, Greeter& greeter, Links& links,
          uint64_t seed)
      : self_(self), directory_(directory), greeter_(greeter), links_(links), random_(seed) {}

  bool is_backed_up() const { return greeter_.is_backed_up(); }
  void knock_at(RunTag target, const Address& address) { greeter_.knock(target, address); }
  void knock_straight(const Announcement& target, const std::optional<Address>& own_address);
  // Each `turn` goes by way of another of the target's anchors.
  void knock_by_anchor(const Member& target, size_t turn);
  void knock_by(Peer helper, RunTag target);
  // For when nobody is known to be linked to the target.
  void knock_by_anyone(RunTag target);

  // Answers a knock that is for this node, and passes on one that is not.
  void handle(Instant now, const Address& from, const Knock& knock);
  void handle(Instant now, const PassedKnock& passed);

 private:
  std::optional<Peer> linked(RunTag run) const;
  std::optional<Peer> next_hop(Instant now, const PassedKnock& passed);
  std::optional<Peer> wander_towards(Instant now, const std::vector<RunTag>& anchors);

  const OwnAnnouncement& self_;
  const Directory& directory_;
  Greeter& greeter_;
  Links& links_;
  Random random_;
};

}  // namespace tidemesh
