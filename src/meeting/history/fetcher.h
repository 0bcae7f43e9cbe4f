#pragma once

#include "meeting/history/reunion.h"
#include "meeting/history/walk.h"
#include "meeting/outbox.h"

namespace tidemesh::meeting {

// Gets one section of the history from the others, and knows whether more is on its way. That it has
// all, only an Inquiry can show.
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
  // That member's own question shows that the two differ.
  void note_difference(Peer from, bool is_complete);
  // `is_old` if it was asked for, and was written longer ago than news takes.
  void note_come(Instant now, Peer from, EntryId id, bool is_taken, bool is_old);
  // That member was missed, or unknown, and says that it brings history.
  void note_back(Instant now, RunTag run) { reunion_.returns().add(now, run); }
  // The links that are known to be fetching a backlog too.
  std::vector<Peer> companions() const;
  void forget(Peer peer);

  // For all that this member has from now on.
  void fetch_all_of(Instant now, Peer peer);
  bool is_fetching_from(Peer peer) const { return claims_.contains(peer); }
  // Since then a walk has got to its end, and so many of its entries have come.
  bool has_all_of(Peer peer) const { return contacts_.contains(peer) && contacts_.at(peer).is_walked; }
  uint64_t fetched_for(Peer peer) const { return contacts_.contains(peer) ? contacts_.at(peer).fetched : 0; }

  // True once this node has all that the member held at some time since then. Until then it sees to a walk.
  bool seek_all_of(Instant now, Peer peer, Instant since);
  // It has had all that a member with a sound folder held.
  bool is_refilled() const { return is_refilled_; }

  bool has_caught_up() const { return has_caught_up_; }
  // Nobody who has caught up has answered yet, so it wants to ask more of its links.
  bool lacks_witnesses() const;
  bool is_complete() const { return has_caught_up_ && !is_held_; }
  const Reunion& reunion() const { return reunion_; }
  Progress progress(std::span<const RunTag> back) const;
  // Those who have named entries that this node has not got in time, or has had to refuse.
  std::vector<PeerId> claimants() const;

 private:
  struct Claim {
    Walk walk;
    bool is_of_round = false;
    bool has_backlog = false;
    std::vector<RunTag> back{};  // as its first question names them
  };
  struct Contact {
    bool is_asked = false;      // since this node's last absence, or since the link came up
    bool has_answered = false;  // and all that it named has come
    bool is_witness = false;
    bool has_more = false;
    bool is_fetching = false;
    bool is_walked = false;
    uint64_t fetched = 0;
    uint8_t backlog_hops = 0;  // by its last answer. Unless it is zero, it will soon have more.
    uint64_t entries = 0;      // the same, if not all of them have come
    Instant backlog_since = kLongAgo;
    Instant again_at = kLongAgo;
    Instant held_as_of = kLongAgo;  // the start of the last walk that got to its end, and refused nothing
  };

  void begin(Instant now, Peer peer);
  void ask_round(Instant now, std::span<const Peer> trusted);
  enum class Need : uint8_t { new_link, has_more, will_have_more, differs, routine, none };
  Need need_to_compare(Instant now, Peer peer);
  void compare(Instant now, std::span<const Peer> trusted);
  bool has_entries_of(RunTag run) const;
  void note_done(Instant now, Peer peer, const Claim& claim);
  Instant awaited_until(const Claim& claim, const Contact& contact) const;
  void review(Instant now);
  void review_round(Instant now);

  Section section_;
  const Archive& archive_;
  const Log& log_;
  const Mesh& mesh_;
  Outbox& outbox_;
  Random random_;
  std::map<Peer, Claim> claims_;
  std::map<Peer, Contact> contacts_;
  Reunion reunion_;
  uint64_t walks_ = 0;
  std::optional<Peer> differing_;
  Instant compared_at_ = kLongAgo;
  Instant fetched_at_ = kLongAgo;  // an old entry

  bool has_caught_up_;
  bool is_refilled_ = false;
  bool is_held_ = false;  // there is more within its reach, and on its way
  uint8_t backlog_hops_ = 0;
  // Of the round in which it catches up.
  Instant began_at_ = kNever;
  Instant asked_at_ = kLongAgo;  // when it last turned to another link
  Instant witnessed_at_ = kNever;
  size_t witnesses_ = 0;
};

}  // namespace tidemesh::meeting
