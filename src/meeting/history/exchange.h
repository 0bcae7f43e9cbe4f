#pragma once

#include "meeting/history/backfill.h"
#include "meeting/history/fetcher.h"
#include "meeting/spreading.h"

namespace tidemesh::meeting {

// Keeps the archive the same everywhere. A message is pushed to the gossip partners, as an order is. Of all
// else they are told only the id, and fetch it from whoever told them first, so that it crosses each line
// once. What that misses, the fetchers find.
class Exchange {
 public:
  struct Hooks {
    // Whether the history may be shared with that linked member.
    std::function<bool(Peer)> trusts;
    // Adds an authentic entry to the archive, unless it must be refused.
    std::function<bool(const Entry&)> take;
    std::function<bool(const Stub&)> take_stub;
  };
  Exchange(const Holdings& holdings, Readers& readers, const Log& log, Mesh& mesh, Outbox& outbox,
           Counters& counters, bool founder, Hooks hooks);

  // An entry of this node's own or of its guest's, which is in the archive.
  void publish(Instant now, const Entry& entry);
  // The same for one that those members have been sent already.
  void publish_beyond(Instant now, EntryId id, std::span<const Peer> holders);
  // These must come from members who are trusted.
  void receive(Instant now, Peer from, const Entry& entry, bool pushed);
  void handle(Instant now, Peer from, const AskPart& ask);
  void handle(Instant now, Peer from, const PartHolds& holds);
  void handle(Instant now, Peer from, const Have& have);
  void handle(Peer from, const Want& want);
  void handle(Instant now, Peer from, const Withheld& withheld);
  void forget(Peer peer);
  // As the fetcher's.
  void seek_all_of(Instant now, Section section, Peer peer, Instant since);

  // Call about ten times a second.
  void tick(Instant now, Date date);
  // Sends what is due, as far as the outbox has room.
  void pump(Instant now);

  // Those that are compared. A meeting that has never had a captioner pays nothing for captions.
  std::span<const Section> sections() const;
  Fetcher& fetcher(Section section) { return fetchers_[history_place(section)]; }
  const Fetcher& fetcher(Section section) const { return fetchers_[history_place(section)]; }
  const Backfill& backfill(Section section) const { return backfills_[history_place(section)]; }

 private:
  struct Contact {
    Allowance work;  // the share of this node's time that its messages may take
    // What it has asked for waits here, once, until the outbox has room.
    std::deque<EntryId> owed;
    std::deque<AskPart> questions;
  };

  // Whether its date is so recent that it may just have been written.
  bool is_news(const Entry& entry) const;
  std::vector<Peer> partners(Instant now) const;
  bool take_on(Instant now, EntryId id);
  void push_caption(Instant now, const Entry& entry, Peer from);
  void push_block(Instant now, const Entry& block, Peer from);
  void announce(const std::vector<Peer>& peers, EntryId id, std::optional<Peer> from);
  void tell_news(Instant now);
  void send_answer(Peer to, const AskPart& ask, Outbox::Priority priority);
  std::optional<Withheld> withheld_from(Peer peer, EntryId id) const;
  bool serve(Peer peer, Contact& contact);
  void serve();

  const Holdings& holdings_;
  const Archive& archive_;
  Readers& readers_;
  const Log& log_;
  Mesh& mesh_;
  Outbox& outbox_;
  Counters& counters_;
  Hooks hooks_;
  std::array<Fetcher, kHistorySections.size()> fetchers_;
  std::array<Backfill, kHistorySections.size()> backfills_;
  std::map<Peer, Contact> contacts_;
  std::deque<std::pair<Peer, AskPart>> first_questions_;
  Allowance answering_;
  PushBudget pushes_;
  std::map<EntryId, Instant> on_its_way_;  // until then
  std::map<Peer, std::vector<EntryId>> untold_;
  Date date_ = 0;  // the members', at the last tick
  Instant tell_at_ = kLongAgo;
  Instant words_at_ = kLongAgo;  // the latest message, ballot or caption came
  Instant large_vote_at_ = kLongAgo;
  bool has_news_for_fetchers_ = false;
  Peer served_{};  // last
};

}  // namespace tidemesh::meeting
