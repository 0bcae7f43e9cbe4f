#pragma once

#include "meeting/common_date.h"
#include "meeting/messages.h"

namespace tidemesh::meeting {

// The orders on microphones and cameras that did not come as they were given. Only the latest on each is
// kept, so one that stopped the device may have gone before it, and never have come.
class LateOrders {
 public:
  explicit LateOrders(const Log& log) : log_(log) {}

  // For each message from a member, before the log takes what is in it.
  void overhear(Date today, const CommonDate& dates, const Message& message);
  bool has(const Entry& order) const { return ids_.contains(order.id); }

 private:
  const Log& log_;
  std::set<EntryId> ids_;
};

}  // namespace tidemesh::meeting
