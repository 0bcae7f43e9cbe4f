#pragma once

#include <map>

#include "meeting/entry.h"

namespace tidemesh::meeting {

// Tells whether a node may have missed some of the chat, or of the visits, for good. Members let an entry go
// only once they have a section full of later ones, or its author's whole share. So a node that has never had
// that much to take in at one go has had everything, and its disk has it still.
class Coverage {
 public:
  void note(const Entry& entry);
  // The node has caught up, and saves what it has.
  void reset() { *this = {}; }

  bool has_news() const { return taken_ > 0; }
  bool may_have_gap() const { return may_have_gap_; }

 private:
  size_t taken_ = 0;
  std::map<std::pair<PeerId, size_t>, size_t> counts_;  // by author and kind
  bool may_have_gap_ = false;
};

// A message, a visit or a departure: what `chat` and `attendance` show.
bool is_history(const Entry& entry);

}  // namespace tidemesh::meeting
