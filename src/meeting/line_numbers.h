#pragma once

#include "base/time.h"
#include "meeting/history/caption_book.h"

namespace tidemesh::meeting {

// Numbers the captions that are written at this node, and so puts them in order. A number is the date at
// which the line began, so that no run uses those of an earlier one, whatever it has lost. But it goes by the
// stopwatch, and lies above all that were there before, so no clock can change the order.
class LineNumbers {
 public:
  LineNumbers(const CaptionBook& book, const PeerId& self) : book_(book), self_(self) {}

  uint64_t draw(Instant now, Date date, EntryId order, Date ago);
  // The line that was finished before that one, or zero. So the loss of any but the last shows.
  uint64_t finish(EntryId order, uint64_t line);

 private:
  uint64_t last_before(uint64_t line) const;
  void turn_to(EntryId order);

  const CaptionBook& book_;
  PeerId self_;
  EntryId order_ = 0;
  Instant since_ = kLongAgo;
  uint64_t then_ = 0;   // the number of a line that began at `since_`
  uint64_t floor_ = 0;  // the highest that it did not draw
  uint64_t highest_ = 0;
  uint64_t drawn_ = 0;
  uint64_t finished_ = 0;
};

}  // namespace tidemesh::meeting
