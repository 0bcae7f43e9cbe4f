#include "meeting/first_seen.h"

#include <queue>

namespace tidemesh::meeting {
namespace {

// Made-up keys can give each other any number of badges. A regular's chain takes a few hundred.
constexpr size_t kMostBadgesTried = 8192;

}  // namespace

// Searches back from the holder, by the chain whose latest badge is the earliest.
std::optional<Date> first_seen(const Log& log, const PeerId& id) {
  using Step = std::pair<Date, Fingerprint>;
  std::priority_queue<Step, std::vector<Step>, std::greater<>> steps;
  steps.emplace(0, veil_of(log.key(), id));
  std::set<Fingerprint> followed;
  std::optional<Date> best;
  for (size_t tried = 0; !steps.empty() && tried < kMostBadgesTried;) {
    const auto [by, holder] = steps.top();
    steps.pop();
    if (best && *best <= by) break;
    if (!followed.insert(holder).second) continue;
    for (const BadgeBook::Badge& badge : log.badges().badges_of(holder)) {
      ++tried;
      const Date date = std::max(by, badge.given != nullptr ? badge.date() : badge.entry->stamp);
      if (badge.issuer->is_root) best = std::min(best.value_or(date), date);
      if (badge.issuer->is_rooted && !badge.issuer->is_root) steps.emplace(date, badge.issuer->name);
    }
  }
  return best;
}

}  // namespace tidemesh::meeting
