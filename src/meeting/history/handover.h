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
  void note_holder(Peer peer, Section section) {
    holders_[section].insert(peer);
    unshown_.erase(section);
  }
  bool is_over(Instant now) const;
  // No member who stays is known to have all that this node holds.
  bool is_last_holder() const;
  bool may_stay(Peer peer) const;
  // False only if all the others have said goodbye, or are going too.
  bool may_any_stay() const;
  // It has said goodbye in this run, or is going too.
  bool has_seen_go(const PeerId& id) const;
  // Fails if it is the last holder, and some member needs it. That is one who is listed and stays, or has a
  // backlog to fetch, or is in a call that `may_go_on` out of reach; or any who fell silent, if nobody at all
  // has been seen to hold the rest.
  Result<> check(bool may_go_on) const;
  // By the member who has got furthest.
  uint64_t entries_fetched() const;
  // Only this node's disk keeps a leaver waiting.
  bool awaits_disk() const;

  void handle(Instant now, Peer from, TakeOver);
  void handle(Instant now, Peer from, TookOver answer);
  void forget(Peer peer, bool is_silent);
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
  std::set<PeerId> said_goodbye_;
  std::set<Section> unshown_;  // no member has shown the same since then, be it still here or not
};

}  // namespace tidemesh::meeting
