#pragma once

#include "base/time.h"
#include "meeting/common_date.h"

namespace tidemesh::meeting {

// This node's own orders that a dismissal has made void. It may have been appointed again before it gave
// them, and have heard of neither. Only dates can tell: see journal/bug-appointed-unawares.md. Those that
// they speak for are signed again, and its user is told of the rest.
class VoidOrders {
 public:
  VoidOrders(const PeerId& self, const Log& log) : self_(self), log_(log) {}

  // Call with all orders that become void.
  void note(Instant now, const std::vector<Entry>& voided);
  // Those that had become void before this run. None of them is signed again.
  void recall(Date today, const std::vector<Entry>& voided);
  // To be signed again under the new term, each with its old stamp, so that it beats no later order. Call
  // often.
  std::vector<Entry> take_due(Instant now, Date today, const CommonDate& dates);
  // Some may yet be due, if another chair shows its date.
  bool awaits_a_date(Instant now) const {
    return !undecided_.empty() && now <= decide_by_ && log_.is_chair(self_);
  }
  // What those are about that no order has answered, in a few words each.
  std::vector<std::string> unanswered() const;

 private:
  bool is_answered(const Entry& order) const;
  bool is_taken_back(const Entry& order) const;
  bool surely_follows(const Entry& order, Stamp appointed, Date today, const CommonDate& dates) const;

  PeerId self_;
  const Log& log_;
  std::vector<Entry> all_;
  std::vector<Entry> undecided_;
  Instant decide_by_ = kLongAgo;
};

}  // namespace tidemesh::meeting
