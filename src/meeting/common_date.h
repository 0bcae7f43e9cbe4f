#pragma once

#include <deque>

#include "meeting/log.h"

namespace tidemesh::meeting {

// What the members' clocks say of this node's. Members can lie and be made up, so each use has a rule of its
// own, by which they cannot move the date in the way that would do harm. `own` is this node's date.
class CommonDate {
 public:
  void note(const Log& log, const PeerId& member, Date theirs, Date own);
  // For anybody, admitted or not. Returns whether it changes whether date_of_holder() may give any.
  bool note_holder(const Log& log, const PeerId& member, Date theirs);
  // This node's own clock has been set back, so the others are that much further ahead of it.
  void note_set_back(Date by);
  // It has been set forward, or the machine has slept. Nothing tells which, so no reading can be trusted.
  void forget_readings() { readings_.clear(); }

  // For orders and badges, whose dates are compared with each other. So each node goes by
  // the one that most of those whom it has lately heard have. Those who have been shut out since do not
  // count. If it has heard any who chair or are vouched for, the rest only choose among their dates and its
  // own.
  Date from(const Log& log, Date own) const;
  // For the chat and the attendance: the same, but a chair's date settles a tie: this node's, if it `chairs`.
  Date for_history(const Log& log, Date own, bool chairs) const;
  // Some member who has not been shut out has that date.
  bool is_borne_out(const Log& log, Date own) const;
  // It hears members, but no chair who bears out the date by which it lets certificates expire.
  bool is_in_doubt(const Log& log, Date own) const;
  // By which certificates expire: the same if a chair has that date too. Else the regulars can only make it
  // later, which lets nobody in.
  Date for_certificates(const Log& log, Date own) const;
  // That member's certificate holds by its date, which a chair has too. It has a vote even if this node's
  // clock is so far ahead that it takes that certificate for expired.
  bool is_in_by_a_chairs_date(const Log& log, const PeerId& member, Date theirs, Date own) const;
  // That member's own date, if its certificate has expired by that and nobody else bears out this node's. Or
  // else zero.
  Date date_of_holder(const Log& log, const PeerId& holder) const;

 private:
  struct Reading {
    PeerId member;
    int64_t ahead_ms;
  };

  // Of two in the middle, it takes the one that is nearer to `leaning`.
  int64_t error(const Log& log, Date own, int64_t leaning = 0) const;
  bool has_a_chair(const Log& log, int64_t ahead_ms) const;
  bool all_agree() const;

  std::deque<Reading> readings_;  // the latest last
  // A certificate that its holder takes for expired.
  struct GivenUp {
    Date until = 0;
    Date theirs = 0;
  };
  std::map<PeerId, GivenUp> given_up_;
};

}  // namespace tidemesh::meeting
