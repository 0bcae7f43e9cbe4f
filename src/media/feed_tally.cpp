#include "media/feed_tally.h"

#include <utility>

namespace tidemesh::media {
namespace {

constexpr Duration kTallyGap = 250ms;
constexpr Duration kStallWorthTelling = 2s;

}  // namespace

Duration FeedTally::hear(Instant now, uint32_t sender, Duration time, Duration length) {
  // One that takes another's place has a clock of its own.
  const Duration hole = !sender_ ? Duration{} : sender_ == sender ? time - next_time_ : now - heard_at_;
  sender_ = sender;
  next_time_ = time + length;
  heard_at_ = now;
  has_news_ = true;
  if (hole < kShortestHole) return {};
  is_whole_ = false;
  return hole;
}

void FeedTally::note_goodbye(uint32_t sender) {
  if (sender_ == sender) sender_.reset();
}

std::optional<bool> FeedTally::poll(Instant now) {
  const bool is_heard_until_now = std::exchange(has_news_, false) || !sender_;
  if (!is_heard_until_now || (is_whole_ && now < tallied_at_ + kTallyGap)) return std::nullopt;
  tallied_at_ = now;
  return std::exchange(is_whole_, true);
}

bool FeedTally::is_stalled(Instant now) const { return sender_ && now >= heard_at_ + kStallWorthTelling; }

}  // namespace tidemesh::media
