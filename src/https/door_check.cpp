#include "https/door_check.h"

#include <algorithm>

namespace tidemesh::https {

std::optional<DoorName> DoorCheck::poll(Instant now) {
  constexpr Duration kPatience = 3s;
  constexpr Duration kAnswerHolds = 1s;
  if (now < ended_at_ + kAnswerHolds) return best_;
  if (tries_.empty() || now > began_at_ + kPatience + kAnswerHolds) {
    tries_.clear();
    for (const DoorName& door : doors_) tries_.emplace_back().dial.emplace(io_, door, proxy_);
    began_at_ = now;
  }
  for (auto& [dial, has_answered] : tries_) {
    if (!dial) continue;
    const std::optional<Dial::Outcome> outcome = dial->poll();
    if (outcome && *outcome) {
      has_answered = true;
      (**outcome)->close();
    }
    if (outcome || now >= began_at_ + kPatience) dial.reset();
  }

  const auto first =
      std::ranges::find_if(tries_, [](const Try& each) { return each.dial || each.has_answered; });
  if (first != tries_.end() && first->dial) return std::nullopt;
  best_ = doors_[first == tries_.end() ? 0 : static_cast<size_t>(first - tries_.begin())];
  tries_.clear();
  ended_at_ = now;
  return best_;
}

}  // namespace tidemesh::https
