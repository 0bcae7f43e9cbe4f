#pragma once

#include <map>

#include "base/time.h"
#include "meeting/kinds.h"

namespace tidemesh::meeting {

// How old each closing is at the least, added up on the monotonic clocks of the nodes that have passed it on.
class Stopwatch {
 public:
  // It is that old now. The oldest word holds.
  void note(Instant now, EntryId closing, Duration age) {
    Instant& since = since_.try_emplace(closing, now).first->second;
    since = std::min(since, now - age);
  }
  // A moment at which it had been given already.
  Instant since(EntryId closing) const {
    const auto found = since_.find(closing);
    return found == since_.end() ? kNever : found->second;
  }
  Duration age(Instant now, EntryId closing) const { return now - std::min(now, since(closing)); }

 private:
  std::map<EntryId, Instant> since_;
};

}  // namespace tidemesh::meeting
