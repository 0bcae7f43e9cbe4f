#include "meeting/backlog.h"

#include <algorithm>
#include <utility>

namespace tidemesh::meeting {
namespace {

constexpr Duration kNewsLasts = 3s;  // and up to twice that
// Each entry of history stands for as long as the longest message takes at the least pace that the log has.
constexpr Duration kEach = 600ms;
constexpr Duration kMoreThanATrickle = 8 * kEach;
constexpr Duration kLongestGap = 3s;  // visits are compared every 2 s

}  // namespace

void Backlog::follow_clock(Instant now, Stamp next) {
  if (now < read_at_ + kNewsLasts) return;
  read_at_ = now;
  news_from_ = std::exchange(last_reading_, next);
}

void Backlog::note_fetched(Instant now, Stamp stamp) {
  if (stamp < news_from_)
    busy_until_ = std::min(std::max(busy_until_, now) + kEach, now + kMoreThanATrickle + kLongestGap);
}

bool Backlog::is_coming(Instant now) const { return busy_until_ > now + kMoreThanATrickle; }

}  // namespace tidemesh::meeting
