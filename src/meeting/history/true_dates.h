#pragma once

#include <deque>
#include <map>

#include "meeting/history/date_watch.h"
#include "meeting/past.h"

namespace tidemesh::meeting {

// The dates of messages and captions, as their authors have corrected them.
class TrueDates {
 public:
  // It takes any entry, and keeps what it needs.
  void add(const Entry& entry);
  When of(EntryId id, const PeerId& author, Stamp stamp) const;
  // Those that have been given that date, or a later one.
  std::vector<EntryId> moved_past(Date date) const;

 private:
  std::map<std::pair<EntryId, PeerId>, std::pair<uint64_t, Date>> corrected_;  // with their revisions
};

// Those that this run has written.
class OwnDates {
 public:
  void note(Instant now, const Entry& entry);
  // What is to be written.
  std::vector<Redated> correct(const Correction& correction);

 private:
  std::deque<std::pair<Instant, Redated::Row>> written_;
  uint64_t revision_ = 0;
};

}  // namespace tidemesh::meeting
