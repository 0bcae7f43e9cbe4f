#pragma once

#include "base/algorithms.h"
#include "meeting/config.h"
#include "meeting/history/moment.h"
#include "meeting/keeping/inquiry.h"
#include "meeting/keeping/leader.h"
#include "meeting/keeping/quorum.h"

namespace tidemesh::meeting {

// Joins the keepers to the meeting: it carries the replica's messages, keeps its pledge in the log's file,
// fetches what a block needs, and publishes what is decided.
class Keeping {
 public:
  struct Hooks {
    std::function<bool(Peer)> trusts;
    std::function<void(Instant, Peer)> compare_orders_with;
    // That node is a chair's, or hosts a guest who chairs.
    std::function<bool(const PeerId&)> may_close;
    // Puts an entry of this node's own in the archive.
    std::function<void(Instant, const Entry&)> publish;
  };
  Keeping(const Log& log, Holdings& holdings, const Readers& readers, Mesh& mesh, Outbox& outbox,
          Exchange& exchange, const Config& config, Hooks hooks);
  Keeping(const Keeping&) = delete;

  // These must come from members who are trusted.
  void handle(Instant now, Peer from, const keepers::Request& request);
  void handle(Instant now, Peer from, const keepers::Response& response);
  void forget(Peer peer);
  // Call about ten times a second. A node takes part only while it `is_in` the meeting.
  void tick(HistoryMoment at, bool is_in);
  // Call after anything else.
  void pump(Instant now);

  // The organiser makes this node the only keeper, from the last block of which it holds everything.
  void write_root(HistoryMoment at, const Identity& organiser, uint64_t era);
  // For the organiser who carries on.
  uint64_t next_era(Date today) const;
  // As far as its own disk shows, this node has never accepted a block.
  bool has_never_accepted() const { return replica_.acceptor().pledge().block.empty(); }

  // This node or its guest has written that. Until it is saved, the leader is reminded of it.
  void see_through(Instant now, EntryId id);
  // An entry that has just been written here, or pushed here.
  void pass_to_keepers(Instant now, const Entry& entry, std::optional<Peer> from);
  bool has_pending() const { return !own_.empty(); }
  // The keepers who may not read that entry, if the others are no majority.
  std::vector<Silent> bar_to_saving(EntryId id) const;

  // `last` is the last entry that this node has written.
  void leave(Instant now, EntryId last);
  // The keepers have had the time to save what it holds, and to note that it is away.
  bool has_left(Instant now) const;

  const Quorum& quorum() const { return quorum_; }  // as of the last tick
  Quorum quorum(Instant now) const { return find_quorum(now, holdings_.chain(), replica_, mesh_, log_); }
  // The leader wants to save it, so no quota may keep it out.
  bool is_offered(EntryId id) const { return contains(replica_.acceptor().offered(), id); }
  Inquiry& inquiry() { return inquiry_; }
  const Inquiry& inquiry() const { return inquiry_; }
  Recruiter& recruiter() { return recruiter_; }

  bool has_unsaved() const { return taken_ != replica_.acceptor().version(); }
  // A keeper's answer waits for its disk.
  bool awaits_disk() const;
  std::optional<Pledged> take_unsaved(bool everything);
  void confirm_saved() { replica_.acceptor().confirm_saved(taken_); }

 private:
  std::optional<Peer> peer_in_touch(const PeerId& id) const;
  keepers::Fitness fitness() const;
  void advance(Instant now);
  bool may_read(const PeerId& keeper, EntryId id) const;
  void remind(Instant now);
  void fetch(std::vector<EntryId> ids, Peer from);
  void fetch_for(Instant now, const keepers::Block& block, Peer from);
  void fetch_chain_of(Instant now, Peer from, keepers::Digest root, uint64_t length);
  void publish(Instant now, const Identity& author, keepers::Block block);

  const Log& log_;
  const Holdings& holdings_;
  const Readers& readers_;
  Mesh& mesh_;
  Outbox& outbox_;
  Exchange& exchange_;
  Hooks hooks_;
  uint64_t home_;
  bool is_relay_;
  keepers::Replica replica_;
  Inquiry inquiry_;
  Recruiter recruiter_;
  Leader leader_;

  Quorum quorum_;
  HistoryMoment at_{};  // of the last tick
  Instant now_;
  bool is_in_ = false;
  Instant leaves_since_ = kNever;
  EntryId last_own_ = 0;
  std::vector<EntryId> own_;  // that are pending, the oldest first
  Instant remind_at_ = kNever;
  Duration reminder_gap_{};
  std::pair<keepers::Digest, uint64_t>
      asked_for_{};  // the root and length of the last chain that it heard of
  std::map<Peer, Allowance> work_;
  uint64_t taken_ = 0;  // the version of the pledge that was last given to the disk
};

}  // namespace tidemesh::meeting
