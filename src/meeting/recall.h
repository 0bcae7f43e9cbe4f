#pragma once

#include "meeting/log.h"

namespace tidemesh::meeting {

// Picks, from any number of saved messages, those that the log may have room for again once a flooder has
// been removed. It keeps no reference to the log, so it can work on another thread.
class Recall {
 public:
  explicit Recall(const Log& log) : credits_(log.credits()) {}

  bool wants(const Entry& message) const;
  // It must be wanted.
  void add(const Entry& message);
  std::vector<Entry> take() &&;

 private:
  Retention::Spares spares() const;

  Credits credits_;
  Retention retention_{kChatCapacity};
  std::map<EntryId, Entry> messages_;
};

}  // namespace tidemesh::meeting
