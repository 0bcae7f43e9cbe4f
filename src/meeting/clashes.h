#pragma once

#include "meeting/common_date.h"

// Two chairs who cannot hear each other give opposite orders, and one has a date that nobody could check.
// That one writes a dating, which says what its clock read and what it knew. So the other can tell a wrong
// date from an order that was given in answer to its own.
namespace tidemesh::meeting {

// A reading of another's clock is as old as its letter.
inline constexpr Date kSlackMs = 5000;

// For Dating::after, of an order that this chair is about to give.
Stamp latest_rival_known(const Log& log, const PeerId& chair, const Body& order);

// This chair's orders have lost to a stamp that lies in the future, from a chair who had not seen them.
struct Clash {
  enum class Verdict : uint8_t {
    own_is_later,    // by the error that the other's clock still shows
    own_is_safer,    // nothing tells which is later, and its own keeps somebody out or quiet
    own_is_earlier,  // which has to be noted, as the other's clock will not always show it
    unsure,
  };
  std::vector<Entry> own;  // one order, or its pages
  EntryId winner;
  Verdict verdict;
  Date given;   // by this chair's own clock
  Stamp after;  // as in a dating
};
std::vector<Clash> clashes_of(const Log& log, const PeerId& chair, const CommonDate& dates, Date own_date);

// Of that chair's order with this id, in force or overruled, and the other pages of it.
std::vector<Entry> pages_of(const Log& log, const PeerId& chair, EntryId order);

// What it is about, in a few words.
std::string describe_subject(const Entry& order);
// What those orders in force are about that may have been overruled, in a few words each.
std::vector<std::string> unsure_orders(const Log& log);

}  // namespace tidemesh::meeting
