#pragma once

#include <optional>
#include <ranges>

namespace tidemesh {

// The first of those that cost least. `cost` gives an optional, which is empty for one that is out of the
// question.
template <std::ranges::range Range>
std::optional<std::ranges::range_value_t<Range>> cheapest(const Range& candidates, auto cost) {
  std::optional<std::ranges::range_value_t<Range>> best;
  decltype(cost(*best)) least;
  for (const auto& each : candidates) {
    const auto its = cost(each);
    if (!its || (least && *least <= *its)) continue;
    least = its;
    best.emplace(each);
  }
  return best;
}

}  // namespace tidemesh
