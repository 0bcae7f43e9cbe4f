#pragma once

#include <set>

#include "meeting/history/exchange.h"

namespace tidemesh::meeting {

// A message is sent once three others have it, and those may all be about to go. So a node that leaves first
// has members who stay fetch all that it holds, whoever wrote it. They do the same when their turn comes.
class Handover {
 public:
  static constexpr Duration kLongestWait = 10min;  // a member's word that it is still fetching may be a lie

  Handover(const Archive& archive, Mesh& mesh, Outbox& outbox, Exchange& exchange)
      : archive_(archive), mesh_(mesh), outbox_(outbox), exchange_(exchange) {}

  void begin(Instant now);
  bool has_begun() const { return begun_at_ != kNever; }
  // Of every entry, once it is in the archive.
  void note(const Entry& entry);
  // That member has just shown the same section as this node holds.
  void note_holder(Peer peer, Section section) { holders_[section].insert(peer); }
  bool is_over(Instant now) const;
  // No member who stays is known to have all that this node holds.
  bool is_last_holder() const;
  bool may_stay(Peer peer) const;
  // False only if all the others have said goodbye, or are going too. The `silent` have fallen so in this
  // call, which an earlier run of this node may have seen.
  bool may_any_stay(std::span<const PeerId> silent) const;
  // Fails if it is the last holder, unless none may stay, and had no backlog to fetch.
  Result<> check(std::span<const PeerId> silent) const;
  // By the member who has got furthest.
  uint64_t entries_fetched() const;
  // Only this node's disk keeps a leaver waiting.
  bool awaits_disk() const;

  void handle(Instant now, Peer from, TakeOver);
  void handle(Instant now, Peer from, TookOver answer);
  void forget(Peer peer);
  // This node has been out of touch. They will ask again.
  void forget_leavers() { leavers_.clear(); }
  // Call whenever the archive may have changed, and about ten times a second.
  void pump(Instant now, const std::function<bool(Peer)>& trusts);

 private:
  struct Asked {
    Instant since;
    Instant again_at = kLongAgo;
    std::optional<bool> stays{};
    uint64_t fetched = 0;
    Instant progress_at = kLongAgo;

    bool is_fetching(Instant now) const;
  };

  void ask(Instant now, const std::function<bool(Peer)>& trusts);
  size_t takers() const;

  const Archive& archive_;
  Mesh& mesh_;
  Outbox& outbox_;
  Exchange& exchange_;

  Instant begun_at_ = kNever;
  Instant progress_at_ = kLongAgo;
  Instant taken_at_ = kNever;
  bool had_backlog_ = false;  // since it began
  std::map<Peer, Asked> asked_;
  std::map<Section, std::set<Peer>> holders_;  // since each section's latest entry that matters

  struct Leaver {
    std::optional<uint64_t> arrivals{};  // the archive's, once all of that member's were among them
    bool is_told = false;
  };
  std::map<Peer, Leaver> leavers_;
  std::set<PeerId> seen_to_go_;  // the mesh knows whether these said goodbye
};

}  // namespace tidemesh::meeting
