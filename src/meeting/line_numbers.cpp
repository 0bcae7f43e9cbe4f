#include "meeting/line_numbers.h"

namespace tidemesh::meeting {

uint64_t LineNumbers::last_before(uint64_t line) const {
  const CaptionBook::Row* row = book_.last_before(order_, self_, line);
  return row != nullptr ? row->line : 0;
}

void LineNumbers::turn_to(EntryId order) {
  if (std::exchange(order_, order) != order) then_ = floor_ = highest_ = finished_ = 0;
}

uint64_t LineNumbers::draw(Instant now, Date date, EntryId order, Date ago) {
  turn_to(order);
  if (const uint64_t last = last_before(UINT64_MAX); last > highest_) floor_ = highest_ = last;
  const auto current = [&] { return then_ + static_cast<uint64_t>((now - since_) / 1ms); };
  if (const uint64_t least = std::max(date, highest_ + 1); then_ == 0 || current() < least)
    std::tie(since_, then_) = std::pair{now, least};
  uint64_t line = std::max(current() - std::min(current(), ago), floor_ + 1);
  while (line == drawn_ || last_before(line + 1) == line) ++line;
  highest_ = std::max(highest_, line);
  return drawn_ = line;
}

uint64_t LineNumbers::finish(EntryId order, uint64_t line) {
  turn_to(order);
  const uint64_t below = last_before(line);
  const uint64_t written = std::exchange(finished_, line);
  return written != 0 && written != line && last_before(written + 1) == written ? written : below;
}

}  // namespace tidemesh::meeting
