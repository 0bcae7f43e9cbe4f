#pragma once

#include <functional>
#include <map>
#include <set>

#include "meeting/entry.h"

namespace tidemesh::meeting {

// Two who have written of their visits in the same hour may each have been alone. This tells whether they
// were.
class Overlaps {
 public:
  // How long a visit may have lasted whose end that run has not told of.
  using LatestEnd = std::function<Date(RunTag, const PeerId&)>;

  // Any entry.
  void add(const Entry& entry);
  // Several nodes wrote in that hour, and had neither guests nor visits at the same time.
  bool were_apart(Date hour, const LatestEnd& latest_end) const;

 private:
  using Visit = std::tuple<Date, RunTag, PeerId>;  // from its arrival
  struct Hour {
    std::set<Visit> visits;
    bool had_guests = false;
  };

  std::map<Date, Hour> hours_;
  std::map<Visit, Date> ends_;
};

}  // namespace tidemesh::meeting
