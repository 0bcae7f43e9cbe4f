#pragma once

#include "meeting/history/run_book.h"
#include "meeting/history/soundness.h"
#include "meeting/log.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Whether the others may have met without this node. Every run that it knows of would then be sealed, and yet
// it would lack a whole call. See journal/bug-missed-call.md.
class Continuity {
 public:
  Continuity(const Archive& archive, const Log& log, const Mesh& mesh, const RunBook& runs,
             Soundness& soundness)
      : archive_(archive), log_(log), mesh_(mesh), runs_(runs), soundness_(soundness) {}

  // Both take the members' date, and what Freshness says. Call the first about ten times a second.
  void tick(Date today, bool is_in_touch);
  bool is_up_to_date(Date today, bool is_in_touch) const;
  // When this run began, or last woke from a sleep.
  Date woke_on() const { return woke_on_; }
  // That question came while this node was up to date, or fresh from an asker who was here.
  bool has_seen_asked(EntryId question) const;
  // Those who may have met and voted on a question of that date, unknown to all who are here. Nobody, once
  // most have been back.
  std::vector<PeerId> may_have_voted_since(Date asked, Date today) const;

 private:
  Date gathered_on() const;
  std::vector<PeerId> may_have_met_before(Date gathered, Date earliest_sign) const;
  bool has_witnesses(Date today) const;
  bool has_lost_touch(Date today, bool is_in_touch) const;
  bool are_all_here(Date today) const;

  const Archive& archive_;
  const Log& log_;
  const Mesh& mesh_;
  const RunBook& runs_;
  Soundness& soundness_;
  std::optional<Date> ticked_on_;
  Date woke_on_ = 0;
  Date listens_since_ = 0;              // it has not slept since, and knows of no cut
  Date linked_on_ = 0;                  // when it last came out of a sleep or of being alone
  bool was_alone_ = true;               // at the last tick
  bool was_up_to_date_ = false;         // the same
  std::map<EntryId, bool> seen_asked_;  // each question
  uint64_t orders_seen_ = 0;            // their hash
};

}  // namespace tidemesh::meeting
