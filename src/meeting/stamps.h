#pragma once

#include <deque>

#include "base/result.h"
#include "meeting/log.h"

// How an order is stamped. It follows only the orders that it overrules, so a wrong date in one order does
// not spread to those about other things.
namespace tidemesh::meeting {

// No clock is this wrong. A chair who went beyond it wanted orders that nobody could overrule.
inline constexpr Stamp kWildStamp = kLatestStamp / 2;
// The line moves on with the date, and faster than chairs can give orders. So one that overrules an order
// just short of it does not cross it.
inline bool is_wild(Stamp stamp, Date today) { return stamp > kWildStamp + today; }

// What the members' clocks say of this node's. Two chairs who cannot hear each other have only the date to
// rank their orders by, so each goes by the one that most members have.
class CommonDate {
 public:
  void note(const Log& log, const PeerId& member, Date theirs, Date own);
  // This node's own clock has been set.
  void note_jump(int64_t forward_ms);
  // This node's own, unless most of those whom it has lately heard differ from it. Those who have been shut
  // out since do not count. Members can be made up, so if it has heard any who chair or are vouched for,
  // the rest only choose among their dates and its own.
  Date from(const Log& log, Date own) const;
  // The same if a chair has that date too, and else this node's own. It decides who is let in, so members
  // alone must not move it.
  Date by_a_chair(const Log& log, Date own) const;

 private:
  struct Reading {
    PeerId member;
    int64_t ahead_ms;
  };
  std::deque<Reading> readings_;  // the latest last
};

// The orders in the log that this one has to come after in order to have its full effect.
std::vector<const Entry*> rivals_of(const Log& log, const Body& order);
// One stamp for all the orders of one action by that chair: its date, or just after the latest rival.
Result<Stamp> stamp_for(const Log& log, const PeerId& chair, const std::vector<Body>& orders, Date today);

}  // namespace tidemesh::meeting
