#pragma once

#include "meeting/floor.h"

namespace tidemesh::meeting {

// One visit, in one run of one member's node.
struct OldRow {
  PeerId id;
  RunTag run{};
  std::string name;
  bool vouched = false;
  Date arrived = 0;
  Date left = 0;  // zero if it is still there, or nobody saw it go
  bool said_goodbye = false;
  Stamp stamp = 0;  // of its owner's last word
  std::optional<Visit::Ended> ended{};
};

// In the order of their arrival.
std::vector<OldRow> attendance(const Log& log, const Present& present, Date today);
// A guest has a new run at each host, and keeps its time of arrival. The last of them stands for all.
// A visit that is only named as ended by another gets a row too.
std::vector<OldRow> one_row_each(std::vector<OldRow> attendees);
// Both, from a disk's entries, the latest about each subject. No name is vouched for.
std::vector<OldRow> attendance(const std::map<Subject, Entry>& saved);

// Those of them who are in no row for this run yet.
std::vector<PeerId> without_a_visit(const Log& log, const Present& present);

// Whether its author had said goodbye by that date: to that visit, or else to one that followed it.
class Goodbyes {
 public:
  Goodbyes(const Log& log, Date by);
  bool end(const Entry& visit) const;

 private:
  std::map<PeerId, const Entry*> latest_;
  Date by_;
};

// The latest date at which that member has ended a visit itself, or zero.
Date last_goodbye(const Log& log, const PeerId& id);

// Whether that departure is of that visit, and later than its owner's last word. One who was given up, and
// came back, writes its visit again.
bool ends(const Entry& departure, const Entry& visit);
// When it ended by the departures, or zero.
Date end_of(const Log& log, const Entry& visit);

// How many of those present come before `self` as witnesses that this member has gone: the next by key is
// first.
size_t rank_as_witness(const PeerId& self, const PeerId& gone, const Present& present);

}  // namespace tidemesh::meeting
