#include "meeting/coverage.h"

#include "meeting/log.h"

namespace tidemesh::meeting {

bool is_history(const Entry& entry) { return entry.as<Chat>() || entry.as<Visit>() || entry.as<Departure>(); }

void Coverage::note(const Entry& entry) {
  if (may_have_gap_ || !is_history(entry)) return;
  may_have_gap_ = ++taken_ >= (entry.as<Chat>() ? kChatCapacity : kVisitsCapacity) ||
                  ++counts_[{entry.author, entry.body.index()}] >= Log::kMostOfOneAuthor;
}

}  // namespace tidemesh::meeting
