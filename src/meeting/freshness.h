#pragma once

#include <deque>

#include "meeting/catch_up.h"
#include "meeting/difference.h"
#include "meeting/headcount.h"
#include "meeting/log.h"
#include "meeting/messages.h"

namespace tidemesh::meeting {

// What others' summaries say of how far this node's log is up to date, and of who has the same orders.
class Freshness {
 public:
  Freshness(const Log& log, const Mesh& mesh, CatchUp& orders, Instant now);

  // Fills in all that a summary says of this node's log.
  void describe(Summary& own) const;
  void note(Instant now, Date today, Peer from, const Summary& theirs, bool lacks_goodbyes);
  // Those who have claimed more orders, of which none come. It has long waited for them, or was let off that
  // by witnesses or its own chair.
  std::vector<PeerId> unmet_claims(Instant now) const;
  // Those for whose orders it waits, be they still there or not.
  std::vector<PeerId> claimants() const;
  // Its user chairs, and has chosen to go on without those.
  void waive_claims();
  // It serves, though somebody has claimed more and has not shown the same orders since.
  bool lacks_orders() const { return !unmet_.empty() || !gone_claimants_.empty(); }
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
  void tick(Instant now, bool admitted);
  // It may have lain in this node's socket for as long as that was paused.
  bool may_have_waited(Instant now, const Summary& theirs) const;
  // It has had links, and has none now.
  bool is_cut_off() const { return cut_off_; }
  // It has caught up with the orders, and would hear of another: it has a link, or has seen everybody go.
  bool is_in_touch() const { return orders_.done() && !lost_touch_; }

  // It has come back from a pause or a cut so lately that it may still be learning who came meanwhile.
  bool is_lately_back(Instant now) const;

  // It has the list of members and their signals.
  bool has_counted_heads() const { return headcount_.done(); }
  const Headcount& headcount() const { return headcount_; }

  // It has caught up, and has had all the badges too.
  bool is_abreast() const { return orders_.done() && badges_.done(); }
  // A linked member to ask about the badges, if it is time for one.
  std::optional<Peer> take_due_for_badges(Instant now);
  // Since its link came up, that member has been seen to have the same orders. Until then it may not know
  // that it is shut out, or that those are to whom it would pass things on.
  bool has_same_orders(Peer peer) const { return orders_.done() && agreed_.contains(peer); }
  // It has lately shown the same badges, so this node has all that it has given.
  bool has_same_badges(Peer peer, Instant now) const;
  // For Summary::question. An answer that was on its way before an absence says nothing of the present.
  uint64_t question() const { return absences_ + 1; }

 private:
  const CatchUp& catch_up(Section section) const;
  CatchUp& catch_up(Section section);
  void resume(Instant now);
  void review_search(Instant now);
  void remember_hashes();
  void review_claims();
  bool is_in(const PeerId& id) const;

  const Log& log_;
  const Mesh& mesh_;
  CatchUp& orders_;
  CatchUp badges_;
  Headcount headcount_;
  std::map<std::pair<Peer, Section>, Difference> differences_;
  std::map<Peer, uint64_t> orders_shown_;  // the hash that each last gave, while this node catches up
  std::array<std::deque<uint64_t>, kSections> own_hashes_;  // the latest few
  std::set<Peer> agreed_;
  std::map<Peer, Instant> same_badges_at_;
  std::map<PeerId, uint64_t> unmet_;           // the hash of the orders that each claimed
  std::map<PeerId, uint64_t> gone_claimants_;  // the same, until witnesses have spoken
  std::set<PeerId> waived_;
  Date today_ = 0;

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
  Instant ask_badges_at_ = kLongAgo;
};

}  // namespace tidemesh::meeting
