#pragma once

#include "keepers/choice.h"
#include "keepers/messages.h"
#include "meeting/log.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// For the leader: finds the members who would make better keepers, and asks whether they have caught up.
class Recruiter {
 public:
  Recruiter(const Log& log, const Mesh& mesh) : log_(log), mesh_(mesh) {}

  // Of each entry, as it comes into the archive.
  void add(const Entry& entry);
  void note(Instant now, Peer from, const keepers::Response& response);
  void forget(Peer peer) { contacts_.erase(peer); }

  keepers::Rank rank_of(const keepers::Keeper& keeper, Date today) const;
  void set_own_fitness(keepers::Fitness fitness) { own_ = fitness; }
  // Those to poll now, because one of these keepers is absent or ranks below them, or there is room.
  std::vector<Peer> take_due(Instant now, Date today, std::span<const keepers::Candidate> keepers);
  // Those of them who have lately said that they are ready.
  std::vector<keepers::Candidate> ready(Instant now, Date today) const;

 private:
  struct Contact {
    Instant courted_since = kLongAgo;
    Instant polled_at = kLongAgo;
    Instant heard_at = kLongAgo;
    uint64_t disk = 0;
    std::optional<keepers::Fitness> fitness{};
  };

  keepers::Rank rank_of(const PeerId& id, Date today, bool is_relay) const;
  void seek(Instant now, Date today, std::span<const keepers::Candidate> keepers);

  const Log& log_;
  const Mesh& mesh_;
  keepers::Fitness own_;
  std::map<PeerId, Date> first_seen_;
  std::set<PeerId> relays_;  // as they last said in this run
  std::map<Peer, Contact> contacts_;
  std::vector<Peer> prospects_;  // the best first
  Instant seek_at_ = kLongAgo;
};

}  // namespace tidemesh::meeting
