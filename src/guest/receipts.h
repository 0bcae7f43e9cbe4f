#pragma once

#include <deque>

#include "guest/messages.h"
#include "meeting/meeting.h"

namespace tidemesh::guest {

// What a host owes one guest for its chat messages, in order. On a receipt the page empties its box, so that
// waits until the message is on a disk.
class OwedReceipts {
 public:
  // No page has so many under way.
  bool is_full() const { return owed_.size() >= 256; }
  void add(Instant now, meeting::EntryId message, Result<> taken) {
    owed_.push_back({now, message, std::move(taken)});
  }
  std::optional<Receipt> poll(Instant now, const meeting::Meeting& meeting);

 private:
  struct Owed {
    Instant since;
    meeting::EntryId message;
    Result<> taken;
  };
  std::deque<Owed> owed_;
};

}  // namespace tidemesh::guest
