#include "meeting/lost_removals.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidemesh::meeting {
namespace {

constexpr size_t kMostShown = 5;  // any member can make them up

EntryId order_about(const Log& log, const PeerId& who) {
  const Entry* order = log.find({kTopic<Certificate>, who});
  return order ? order->id : 0;
}

// Its author may never have held an older order that has come back into force. A stamp that is still to come
// tells nothing, and could not be answered.
bool is_answered(const Log& log, const Entry& notice, Date today) {
  const auto& [who, instead] = *notice.as<LostRemoval>();
  const Entry* order = log.find({kTopic<Certificate>, who});
  return order && order->id != instead && (order->stamp >= notice.stamp || notice.stamp > today);
}

std::string describe(const Log& log, const PeerId& id) {
  const auto visits = log.between({kTopic<Visit>, id}, {kTopic<Visit>, id, UINT64_MAX});
  const auto last = std::ranges::max_element(visits, {}, &Entry::order);
  return last == visits.end() ? fmt::format("{:.8}", id.to_string())
                              : fmt::format("{} ({:.8})", (*last).as<Visit>()->name, id.to_string());
}

}  // namespace

std::optional<LostRemoval> loss_of(const Log& log, const Entry& removal) {
  const Entry* left = log.find(removal.subject());
  if (left && (left->as<Removal>() || left->order() > removal.order())) return std::nullopt;
  return LostRemoval{removal.subject().who, order_about(log, removal.subject().who)};
}

std::vector<std::string> lost_removals(const Log& log, Date today) {
  std::vector<std::string> words;
  std::set<PeerId> shown;
  for (const Entry& entry : log.all<LostRemoval>()) {
    const PeerId& who = entry.as<LostRemoval>()->who;
    if (is_answered(log, entry, today) || log.is_chair(who) || log.is_removed(who) ||
        log.is_removed(entry.author) || !shown.insert(who).second)
      continue;
    words.push_back(fmt::format("{}, says {}", describe(log, who), describe(log, entry.author)));
    if (words.size() == kMostShown) break;
  }
  return words;
}

}  // namespace tidemesh::meeting
