#pragma once

#include "meeting/history/walk.h"
#include "meeting/outbox.h"

namespace tidemesh::meeting {

// Gets one section of the history from the others, and knows whether this node has all of it.
//
// After a start or an absence a few links each name what they hold. The section is complete once all of that
// has come, if a chair or two members who had caught up were among them, or else after a short wait for more
// answers. From then on it compares with one link at a time, for what the news has missed.
class Fetcher {
 public:
  // A founder has nothing to catch up with.
  Fetcher(Section section, const Archive& archive, const Log& log, const Mesh& mesh, Outbox& outbox,
          bool founder);

  // This node has been out of touch.
  void resume();
  // `trusted` are the links with which it may share the history. Call about ten times a second.
  void tick(Instant now, std::span<const Peer> trusted);
  // Sends what is due. `is_free` is as for Walk.
  void pump(Instant now, const std::function<bool(EntryId)>& is_free);
  void handle(Instant now, Peer from, const PartHolds& holds);
  // `is_old` if it was written longer ago than news takes. True if it is one of a backlog, and so no news to
  // pass on.
  bool note_come(Instant now, EntryId id, bool is_taken, bool is_old);
  void forget(Peer peer);

  // For all that this member has from now on.
  void fetch_all_of(Instant now, Peer peer);
  bool is_fetching_from(Peer peer) const { return claims_.contains(peer); }

  bool has_caught_up() const { return has_caught_up_; }
  bool is_complete() const { return has_caught_up_ && !is_held_; }
  // Those who have named entries that this node has not got in time, or has had to refuse.
  std::vector<PeerId> claimants() const;

 private:
  struct Claim {
    Walk walk;
    bool is_of_round = false;
    bool has_backlog = false;
  };
  struct Contact {
    bool is_asked = false;  // since this node last caught up, or since the link came up
    bool has_more = false;
    Instant backlog_since = kLongAgo;
    Instant fetches_until = kLongAgo;  // it is getting a backlog itself, and has passed on a part
    Instant again_at = kLongAgo;
  };

  void begin(Instant now, Peer peer, bool is_of_round);
  void ask_round(Instant now, std::span<const Peer> trusted);
  void compare(Instant now, std::span<const Peer> trusted);
  void review(Instant now);
  Instant awaited_until(const Claim& claim, const Contact& contact) const;

  Section section_;
  const Archive& archive_;
  const Log& log_;
  const Mesh& mesh_;
  Outbox& outbox_;
  Random random_;
  std::map<Peer, Claim> claims_;
  std::map<Peer, Contact> contacts_;
  uint64_t walks_ = 0;
  Instant compare_at_ = kLongAgo;

  bool has_caught_up_;
  bool is_held_ = false;  // more has come within its reach since, and is on its way
  // Of the round in which it catches up.
  Instant began_at_ = kNever;
  Instant witnessed_at_ = kNever;
  size_t answers_ = 0;
  size_t witnesses_ = 0;
};

}  // namespace tidemesh::meeting
