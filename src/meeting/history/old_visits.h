#pragma once

#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "meeting/entry.h"
#include "meeting/history/attendee.h"

namespace tidemesh::meeting {

// The visits that 0.1.0 and 0.2.0 wrote, read by their rules, which are frozen.
class OldVisits {
 public:
  // That member is removed, or has been admitted since that date.
  using MayHaveBeenOut = std::function<bool(const PeerId&, Date)>;

  // It takes any entry, and keeps what it needs.
  void add(const Entry& entry);
  std::vector<Attendee> rows(const MayHaveBeenOut& may_have_been_out) const;
  // Once for each run.
  auto visitors() const { return visits_ | std::views::keys | std::views::keys; }

 private:
  bool went_on(const Entry& visit, const std::vector<const Entry*>& departures,
               const std::set<std::pair<PeerId, Date>>& ever_missed,
               const MayHaveBeenOut& may_have_been_out) const;

  // The latest, by author and run.
  std::map<std::pair<PeerId, RunTag>, Entry> visits_;
  std::map<std::pair<PeerId, RunTag>, Entry> departures_;
  std::multimap<PeerId, std::pair<Stamp, Date>> messages_;
};

}  // namespace tidemesh::meeting
