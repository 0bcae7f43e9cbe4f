#include "meeting/history/returns.h"

#include <algorithm>
#include <utility>

namespace tidemesh::meeting {
namespace {

constexpr Duration kPatience = 30s;  // as with a walk
// Anybody can say that it is back, and under many keys. So the waits of all together take half of the time at
// most, after a first two minutes.
constexpr int kTimeForEachWait = 2;
constexpr Duration kLongestWait = 2min;
constexpr Duration kRest = 15s;

}  // namespace

void Returns::add(Instant now, RunTag run) {
  if (now < rests_until_) return;
  if (back_at_.empty()) charged_until_ = now;
  back_at_[run] = progress_at_ = now;
}

void Returns::tick(Instant now, const std::function<bool(RunTag)>& is_still_there) {
  std::erase_if(back_at_, [&](const auto& each) { return !is_still_there(each.first); });
  if (now >= progress_at_ + kPatience) back_at_.clear();
  if (back_at_.empty()) return;
  waiting_.spend(now, kTimeForEachWait * (now - std::exchange(charged_until_, now)), kLongestWait);
  if (waiting_.has(now)) return;
  rests_until_ = now + kRest;
  back_at_.clear();
}

std::vector<RunTag> Returns::sample() const {
  std::vector<std::pair<Instant, RunTag>> all;
  for (const auto& [run, at] : back_at_) all.emplace_back(at, run);
  std::ranges::sort(all);
  std::vector<RunTag> runs;
  const size_t count = std::min(all.size(), kMostNamed);
  for (size_t each = 0; each < count; ++each)
    runs.push_back(all[each == 0 ? 0 : each * (all.size() - 1) / (count - 1)].second);
  return runs;
}

void Returns::note_fetched(Instant asked_at, std::span<const RunTag> named, uint64_t vouched) {
  if (vouched == 0) return;
  const bool for_all = vouched + 1 == uint64_t{1} << named.size();
  std::erase_if(back_at_, [&](const auto& each) {
    const auto place = std::ranges::find(named, each.first);
    const bool is_vouched = place != named.end() && (vouched >> (place - named.begin()) & 1) != 0;
    return each.second <= asked_at && (for_all || is_vouched);
  });
}

}  // namespace tidemesh::meeting
