#pragma once

#include "meeting/history/walk.h"
#include "meeting/keeping/holdings.h"
#include "meeting/outbox.h"

namespace tidemesh::meeting {

// Gets one section of the history from the others. After a start or an absence it walks a few links at once,
// and from then on one at a time, for what the news has missed. That it has all, only an Inquiry can show.
class Fetcher {
 public:
  // A founder has nothing to catch up with.
  Fetcher(Section section, const Holdings& holdings, const Log& log, const Mesh& mesh, Outbox& outbox,
          bool founder);

  // This node has been out of touch.
  void resume();
  // `trusted` are the links with which it may share the history. Call about ten times a second.
  void tick(Instant now, std::span<const Peer> trusted);
  // Sends what is due. `is_free` is as for Walk.
  void pump(Instant now, const std::function<bool(EntryId)>& is_free);
  void handle(Instant now, Peer from, const PartHolds& holds);
  // That member's own question shows that the two differ.
  void note_difference(Peer from, bool has_caught_up);
  void note_come(Instant now, Peer from, EntryId id, bool is_taken);
  // The links that are known to be catching up too.
  std::vector<Peer> companions() const;
  void forget(Peer peer);

  // For all that this member has from now on.
  void fetch_all_of(Instant now, Peer peer);
  bool is_fetching_from(Peer peer) const { return walks_.contains(peer); }
  // Since then a walk has got to its end, and so many of its entries have come.
  bool has_all_of(Peer peer) const { return peek(contacts_, peer).is_walked; }
  uint64_t fetched_for(Peer peer) const { return peek(contacts_, peer).fetched; }
  // Sees to a walk, unless this node has all that the member held at some time since then.
  void seek_all_of(Instant now, Peer peer, Instant since);

  // It has had all that one member held who had caught up, or else all that its links held.
  bool has_caught_up() const { return has_caught_up_; }
  // It is walking a member who was some blocks ahead of it.
  bool is_behind() const;
  // Those who have named entries that this node has not got in time, or has had to refuse.
  std::vector<PeerId> claimants() const;

 private:
  struct Contact {
    bool is_asked = false;  // since this node's last absence, or since the link came up
    bool is_walked = false;
    bool has_more = false;
    bool is_catching_up = false;
    bool was_ahead = false;  // as its latest walk began
    uint64_t fetched = 0;
    Instant again_at = kLongAgo;
    Instant held_as_of = kLongAgo;  // the start of the last walk that got to its end, and refused nothing
  };

  void begin(Instant now, Peer peer);
  void ask_round(Instant now, std::span<const Peer> trusted);
  void compare(Instant now, std::span<const Peer> trusted);
  void review(Instant now);
  bool is_round_over(Instant now) const;

  Section section_;
  const Holdings& holdings_;
  const Log& log_;
  const Mesh& mesh_;
  Outbox& outbox_;
  Random random_;
  std::map<Peer, Walk> walks_;
  std::map<Peer, Contact> contacts_;
  uint64_t walks_begun_ = 0;
  std::optional<Peer> differing_;
  Instant compared_at_ = kLongAgo;
  bool has_caught_up_;
  Instant round_began_at_ = kNever;
};

}  // namespace tidemesh::meeting
