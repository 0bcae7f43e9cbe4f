#pragma once

#include <deque>

#include "meeting/backlog.h"
#include "meeting/catch_up.h"
#include "meeting/difference.h"
#include "meeting/headcount.h"
#include "meeting/log.h"
#include "meeting/messages.h"
#include "meeting/tallies.h"

namespace tidemesh::meeting {

// What others' summaries say of how far this node's log is up to date, and of who has the same orders.
class Freshness {
 public:
  Freshness(const Log& log, const Mesh& mesh, CatchUp& orders, Instant now);

  // Fills in all that a summary says of this node's log.
  void describe(Summary& own) const;
  void note(Instant now, Date today, Peer from, const Summary& theirs);
  // Before the summary that it came with. It must be authentic, and prove more orders.
  void note_proof(Instant now, Peer from, Entry tally);
  bool has_proof_from(Peer peer) const { return proofs_.contains(peer); }
  // Somebody, here or gone, whose proof keeps this node waiting.
  std::optional<PeerId> awaited() const;
  Tallies& tallies() { return tallies_; }
  // A comparison has shown that member to lack this entry, or has brought this one from it.
  void note_it_lacks(Peer peer, const Entry& entry);
  void note_declined(Peer from, const Entry& entry);
  void note_taken(Instant now, Peer from, const Entry& entry, bool pushed);
  void forget(Peer peer);
  // Call whenever the node is given a turn. It starts to catch up again if it has been paused or cut off.
  void notice_absence(Instant now);
  // The same, for a sleep that only the wall clock has shown.
  void wake(Instant now);
  // What the log says of this node. Nobody tells one that is shut out anything, so that is an absence too.
  void follow_admission(Instant now, bool admitted);
  // A member who is in has said that this node is not.
  void note_turned_away(Instant now, Peer from);
  // Its log shuts it out, but it may have been admitted while it was away, and has yet to be told otherwise.
  bool may_have_been_admitted(Instant now) const;
  void tick(Instant now, Date today, bool admitted);
  // It may have lain in this node's socket for as long as that was paused.
  bool may_have_waited(Instant now, const Summary& theirs) const;
  // It has had links, and has none now.
  bool is_cut_off() const { return cut_off_; }
  // It has caught up with the orders, and would hear of another: it has a link, or has seen everybody go.
  bool is_in_touch() const { return orders_.done() && !lost_touch_; }

  // It has come back from a pause or a cut so lately that it may still be learning who came meanwhile.
  bool is_lately_back(Instant now) const;
  // It is in touch, and has had time to learn of all whom its links know of.
  bool knows_who_came(Instant now) const;

  // It has the list of members and their signals.
  bool has_counted_heads() const { return headcount_.done(); }
  const Headcount& headcount() const { return headcount_; }

  // For chat and visits: it has caught up, and has all of that section too.
  bool is_complete(Section section) const { return orders_.done() && catch_up(section).done(); }
  // It may have been complete, but more has come within its reach since, and is on its way.
  bool is_fetching(Section section, Instant now) const {
    return backlogs_[static_cast<size_t>(section)].is_coming(now);
  }
  // The same, however slowly it comes: old entries have lately come, and a member has shown that there are
  // more. Its word alone counts for nothing.
  bool is_short_of(Section section, Instant now) const;
  bool is_in_a_rush(Section section, Instant now) const {
    return backlogs_[static_cast<size_t>(section)].is_in_a_rush(now);
  }
  // Whether it is worth asking for another member's summary.
  bool has_questions() const { return !is_complete(Section::chat) || !is_complete(Section::visits); }
  // A linked member to ask about chat and visits, if it is time for one.
  std::optional<Peer> take_due_for_history(Instant now);
  // Since its link came up, that member has been seen to have the same orders. Until then it may not know
  // that it is shut out, or that those are to whom it would pass things on.
  bool has_same_orders(Peer peer) const { return orders_.done() && agreed_.contains(peer); }
  // The same of the visits, and so of whom it has seen.
  bool has_had_same_visits(Peer peer) const { return same_visits_.contains(peer); }
  // For Summary::question. An answer that was on its way before an absence says nothing of the present.
  uint64_t question() const { return absences_ + 1; }

 private:
  // Of the chat or the visits, by a member's latest summary.
  struct Shown {
    uint64_t entries = 0;
    uint64_t hash = 0;
    Instant at = kLongAgo;  // if it had caught up with that section
    Instant ahead_since = kLongAgo;
  };

  void note_shown(Instant now, Peer from, const Summary& theirs);
  bool counts_more(const Shown& shown, Section section, Instant now) const;
  // It was listed fairly lately, and has yet to show the same visits, so it may know of people whom this node
  // does not.
  bool may_know_others(Peer peer, Instant now) const;
  const CatchUp& catch_up(Section section) const;
  CatchUp& catch_up(Section section);
  Difference* difference(Peer peer, Section section);
  bool has_same_history(Section section, const Summary& theirs) const;
  void resume(Instant now);
  void review_search(Instant now);
  void remember_hashes();
  void review_proofs();

  const Log& log_;
  const Mesh& mesh_;
  CatchUp& orders_;
  CatchUp chat_;
  CatchUp visits_;
  Headcount headcount_;
  std::map<std::pair<Peer, Section>, Difference> differences_;
  std::map<Peer, uint64_t> orders_shown_;  // the hash that each last gave, while this node catches up
  std::array<std::deque<uint64_t>, kSections> own_hashes_;  // the latest few
  std::array<Backlog, kSections> backlogs_;
  std::optional<Stamp> told_news_from_;                    // when it last caught up with the orders
  std::map<std::pair<Peer, Section>, bool> same_history_;  // by each member's latest answer
  std::map<std::pair<Peer, Section>, Shown> shown_;
  std::set<Peer> agreed_;
  std::set<Peer> same_visits_;
  std::map<Peer, Instant> listed_at_;  // or when this node came back, if that is later
  Tallies tallies_{log_};
  std::map<Peer, Entry> proofs_;         // of orders that this node still lacks, by who has shown them
  std::map<PeerId, Entry> left_proofs_;  // the same from those who have gone, if they prove a barrier

  bool admitted_ = false;
  // Those who have turned it away since it started or came back. Nothing once that is beyond doubt.
  std::optional<std::set<Peer>> turned_away_by_{std::in_place};
  Instant unlinked_at_;  // when it last came back, or had nobody to ask

  uint64_t absences_ = 0;
  Instant awake_at_;
  Instant ran_at_;
  Instant woke_at_ = kLongAgo;
  Instant back_at_ = kLongAgo;
  size_t links_ = 0;  // the most that it has had at once
  bool cut_off_ = false;
  bool lost_touch_ = false;  // while cut off, it has listed somebody or been paused
  Instant ask_history_at_ = kLongAgo;
};

}  // namespace tidemesh::meeting
