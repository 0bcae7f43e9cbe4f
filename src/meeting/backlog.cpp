#include "meeting/backlog.h"

#include <algorithm>
#include <utility>

#include "meeting/log.h"

namespace tidemesh::meeting {
namespace {

constexpr Duration kNewsLasts = 3s;  // and up to twice that
// Each entry of history stands for as long as the longest message takes at the least pace that the log has.
constexpr Duration kEach = 600ms;
constexpr Duration kMoreThanATrickle = 8 * kEach;
constexpr Duration kLongestGap = 3s;    // visits are compared every 2 s
constexpr Duration kLongestLull = 20s;  // for those who wrote it to become known, too
constexpr size_t kMostAuthors = 16'384;

}  // namespace

void Backlog::follow_clock(Instant now, Stamp next) {
  if (now < read_at_ + kNewsLasts) return;
  read_at_ = now;
  news_from_ = std::exchange(last_reading_, next);
}

void Backlog::note_known(Instant now, const Entry& entry, bool pushed) {
  if (entry.stamp >= news_from_) return;
  if (counts_.size() >= kMostAuthors) counts_.clear();
  // No log holds more, so its author is making these up as it goes, and could do that for ever.
  if (++counts_[{entry.author, entry.body.index()}] > Log::kMostOfOneAuthor) return;
  if (is_history(entry)) came_at_ = now;
  if (!pushed)
    busy_until_ = std::min(std::max(busy_until_, now) + kEach, now + kMoreThanATrickle + kLongestGap);
}

void Backlog::note_once_seen(Instant now, const Entry& entry) {
  if (entry.stamp < news_from_ && is_history(entry) && ++once_seen_ <= kChatCapacity) came_at_ = now;
}

void Backlog::note_unseen(Instant now, const Entry& entry) {
  if (entry.stamp < news_from_ && is_history(entry) && ++unseen_ <= kChatCapacity) came_at_ = now;
}

void Backlog::note_taken(Instant now, const Entry& entry, bool pushed) {
  if (pushed && entry.stamp >= news_from_) return;
  rush_until_ = std::min(std::max(rush_until_, now) + kEach, now + kMoreThanATrickle + kLongestLull);
}

bool Backlog::is_in_a_rush(Instant now) const { return rush_until_ > now + kMoreThanATrickle; }

bool Backlog::is_coming(Instant now) const { return busy_until_ > now + kMoreThanATrickle; }

}  // namespace tidemesh::meeting
