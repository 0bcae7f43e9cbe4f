#pragma once

#include "meeting/briefing.h"
#include "meeting/freshness.h"
#include "meeting/log.h"
#include "meeting/outbox.h"
#include "meeting/parting.h"
#include "meeting/spreading.h"

namespace tidemesh::meeting {

// Keeps the log the same everywhere. News is pushed to the mesh's gossip partners, who push it on. What that
// misses is found by comparing logs: with a linked member twice a second, and on every link that comes up.
class Replicator {
 public:
  Replicator(Log& log, Mesh& mesh, Outbox& outbox, CatchUp& catch_up, Counters& counters, Instant now);

  // It adds to each summary what this node has to say to that member about badges.
  using Annotate = std::function<void(Peer to, Summary&)>;
  void annotate_with(Annotate annotate) { annotate_ = std::move(annotate); }

  // Adds one of this node's own entries, and sends it out.
  void publish(Instant now, Entry entry);
  // Any message but the history's.
  void handle(Instant now, Date today, Peer from, Message message);
  // Tells a member that is not admitted why.
  void turn_away(Instant now, Peer outsider);
  // The same for one that has just been let in.
  void welcome(Instant now, Peer peer);
  void forget(Peer peer);
  // For its summary, over a link that is opened for that if need be. Call until it has come.
  void ask(Instant now, Peer peer);
  // Call about ten times a second, and more often while catching up.
  void tick(Instant now, Date today, bool admitted);

  // Whether this node has had all that a member who had caught up had, at some time since it started.
  bool has_been_in_step(Section section) const { return been_in_step_[static_cast<size_t>(section)]; }
  Freshness& freshness() { return freshness_; }
  const Freshness& freshness() const { return freshness_; }
  Parting& parting() { return parting_; }
  const Parting& parting() const { return parting_; }
  // The removals that have come since the last call.
  std::vector<EntryId> take_removals() { return std::exchange(removals_, {}); }

 private:
  struct Contact {
    bool linked = false;
    Allowance work;  // the share of this node's time that its messages may take
    Instant turned_away_at = kLongAgo;
    Instant told_grounds_at = kLongAgo;
    Instant asked_at = kLongAgo;          // whether it has the same orders
    bool has_caught_up = false;           // by its last summary
    std::array<size_t, 2> next_ground{};  // of its own, and of this node's
  };

  // An entry of this node's own, or of a guest's, but no order.
  struct Unspread {
    Section section;
    EntryId id;
    std::vector<RunTag> holders{};  // they had it, or were sent it when they could take it
  };

  Contact& contact(Peer peer);
  void receive(Instant now, Peer from, Entry entry, bool pushed);
  void add(Instant now, Entry entry);
  void push(Instant now, const Entry& entry, std::optional<Peer> from);
  bool hand_out(Peer to, const Message& message, Unspread& own);
  void hand_out_unspread(Peer to, const Summary& theirs);
  bool is_sure(Instant now) const;
  bool takes_from_outsider(Peer from, const Entry& entry) const;
  bool may_pass_on(Instant now, const Entry& entry, bool pushed);
  bool wants(const Entry& entry) const;
  bool may_tell(Peer peer, const Entry& entry) const;
  bool may_compare(Peer peer, Section section) const;
  void handle(Instant now, Date today, Peer from, const Summary& theirs);
  void open_orders(Peer with, uint64_t it_has);
  void handle(Peer from, const Branches& theirs);
  void handle(Peer from, const Listing& theirs);
  void send_grounds(Instant now, Peer to, const PeerId& about);
  void send(Peer to, const Range& about, const std::vector<Message>& messages);
  void send_order(Peer to, const Entry& order);
  void summarise(Instant now, Peer to, Summary summary);
  void compare_with(Instant now, Peer peer, bool with_badges);
  void compare_on_new_links(Instant now);
  void ask_new_partners(Instant now);

  Log& log_;
  Mesh& mesh_;
  Outbox& outbox_;
  CatchUp& catch_up_;
  Counters& counters_;
  Freshness freshness_;
  Parting parting_;
  Briefing briefing_;
  Random random_;
  std::vector<Contact> contacts_;  // by peer
  PushBudget pushes_;
  std::array<bool, kSections> been_in_step_{};
  std::vector<EntryId> removals_;
  std::deque<Unspread> unspread_;  // the latest that have too few holders

  Date today_ = 0;  // at the last tick
  Annotate annotate_;
  Instant compare_at_;
  uint64_t rounds_ = 0;
  size_t next_branch_;                 // of the orders, while it fetches them
  bool admitted_ = true;               // by its own log, at the last tick
  std::optional<Peer> fetching_from_;  // it has lately sent entries, and may have more
  Instant fetched_at_ = kLongAgo;
};

}  // namespace tidemesh::meeting
