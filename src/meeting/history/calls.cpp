#include "meeting/history/calls.h"

namespace tidemesh::meeting {

void Calls::note(Date from, Date until) {
  slots_.insert(from / kSlot);
  slots_.insert(until / kSlot);
  if (until > from + 2 * kReach) return;
  for (uint64_t slot = from / kSlot + 1; slot < until / kSlot; ++slot) slots_.insert(slot);
}

Calls::Span Calls::around(Date from, Date until) const {
  uint64_t first = from / kSlot;
  uint64_t last = until / kSlot;
  while (first * kSlot + kReach > from && slots_.contains(first - 1)) --first;
  while (last * kSlot < until + kReach && slots_.contains(last + 1)) ++last;
  return {first * kSlot, (last + 1) * kSlot};
}

}  // namespace tidemesh::meeting
