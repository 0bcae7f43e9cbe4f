#pragma once

#include <algorithm>
#include <ranges>
#include <variant>
#include <vector>

namespace tidemesh::meeting {

// Null if the map lacks that key.
template <typename Map>
auto* find_in(Map& map, const typename Map::key_type& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

// As `map[key]` would be, but it adds nothing.
template <typename Map>
const typename Map::mapped_type& peek(const Map& map, const typename Map::key_type& key) {
  static const typename Map::mapped_type kBlank{};
  const auto* value = find_in(map, key);
  return value != nullptr ? *value : kBlank;
}

template <std::ranges::range Range>
auto filtered(Range&& range, const auto& keeps) {
  std::vector<std::ranges::range_value_t<Range>> kept;
  std::ranges::copy_if(range, std::back_inserter(kept), keeps);
  return kept;
}

// In order, with `most` in all but the last.
template <std::ranges::range Range>
auto pieces_of(const Range& range, size_t most) {
  std::vector<std::vector<std::ranges::range_value_t<Range>>> pieces;
  for (const auto& each : range)
    (pieces.empty() || pieces.back().size() == most ? pieces.emplace_back() : pieces.back()).push_back(each);
  return pieces;
}

template <typename... Kinds>
bool holds_any(const auto& variant) {
  return (std::holds_alternative<Kinds>(variant) || ...);
}

}  // namespace tidemesh::meeting
