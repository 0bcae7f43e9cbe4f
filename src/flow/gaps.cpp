#include "flow/gaps.h"

#include <algorithm>

namespace tidemesh::flow {
namespace {

// More at once is an outage, which is for the requests by frame to deal with.
constexpr size_t kMostGaps = 32;
constexpr int kMostAsks = 3;
// For both ends' turns, and the parent's queue.
constexpr Duration kRetryMargin = 5ms;
// For a repair that the parent itself must wait for.
constexpr Duration kStuckMargin = 15ms;
// The estimate of reordering rises by this share of what exceeds it, and falls by this share of itself with
// each gap that is filled.
constexpr int kReorderingRises = 2;
constexpr int kReorderingFalls = 128;

}  // namespace

void Gaps::open(Instant arrived, Number first, Number last) {
  if (ahead(last, first) >= static_cast<int>(kMostGaps)) first = static_cast<Number>(last + 1 - kMostGaps);
  for (Number number = first; ahead(number, last) <= 0; ++number) {
    if (gaps_.size() == kMostGaps) gaps_.erase(gaps_.begin());
    gaps_.push_back({number, arrived, arrived + reordering_});
  }
}

void Gaps::fill(Instant arrived, Number number, bool overtaken) {
  const auto gap = std::ranges::find(gaps_, number, &Gap::number);
  if (gap == gaps_.end()) return;
  if (overtaken && !gap->was_awaited)
    reordering_ += std::max(arrived - gap->opened - reordering_, Duration{}) / kReorderingRises;
  reordering_ -= reordering_ / kReorderingFalls;
  gaps_.erase(gap);
}

void Gaps::hear(Instant arrived, Number number, uint32_t awaited) {
  for (Gap& gap : gaps_) {
    const int back = ahead(number, gap.number) - 1;
    if (back < 0) continue;
    const bool is_awaited = back < Bundle::kAwaitedSpan && awaited >> back & 1;
    if (is_awaited == gap.awaited) continue;
    gap.awaited = is_awaited;
    gap.was_awaited = true;
    gap.ask_at = is_awaited ? kNever : arrived + reordering_;
  }
}

uint32_t Gaps::before(Number number) const {
  uint32_t awaited = 0;
  for (const Gap& gap : gaps_) {
    const int back = ahead(number, gap.number) - 1;
    if (back >= 0 && back < Bundle::kAwaitedSpan) awaited |= uint32_t{1} << back;
  }
  return awaited;
}

Nack Gaps::poll(Instant now, Duration round_trip) {
  while (!gaps_.empty() && now >= gaps_.front().opened + lifetime_) gaps_.erase(gaps_.begin());
  Nack nack;
  for (Gap& gap : gaps_) {
    if (gap.ask_at > now || nack.numbers.size() == Nack::kMostNumbers) continue;
    nack.numbers.push_back(gap.number);
    gap.ask_at = ++gap.asks < kMostAsks ? now + round_trip + kRetryMargin : kNever;
  }
  return nack;
}

Instant Gaps::next_wake() const {
  Instant wake = gaps_.empty() ? kNever : gaps_.front().opened + lifetime_;
  for (const Gap& gap : gaps_) wake = std::min(wake, gap.ask_at);
  return wake;
}

bool Gaps::is_stuck(Instant now, Duration round_trip) const {
  return !gaps_.empty() && now - gaps_.front().opened > reordering_ + round_trip + kStuckMargin;
}

}  // namespace tidemesh::flow
