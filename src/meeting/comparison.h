#pragma once

#include "meeting/log.h"
#include "meeting/messages.h"

// Range-based set reconciliation: two nodes narrow down where their logs differ, a hex digit of the id at a
// time, and then send each other what is missing. Neither keeps any state, so a lost message only ends the
// comparison early.
namespace tidemesh::meeting {

// What to say about a range in which the two are known to differ.
Message describe(const Log& log, const Range& range);
std::vector<Message> answer(const Log& log, const Branches& theirs);
std::vector<Message> answer(const Log& log, const Listing& theirs);

}  // namespace tidemesh::meeting
