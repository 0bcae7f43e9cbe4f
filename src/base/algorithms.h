#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

namespace tidemesh {

// std::ranges::contains is not in C++20.
template <std::ranges::range Range, typename Value, typename Projection = std::identity>
bool contains(const Range& range, const Value& value, Projection projection = {}) {
  return std::ranges::find(range, value, projection) != std::ranges::end(range);
}

template <typename T>
void sort_unique(std::vector<T>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

// Of an even number, the greater of the middle two.
template <typename T>
std::optional<T> median(std::vector<T> values) {
  if (values.empty()) return std::nullopt;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

template <typename T, size_t N>
T median(std::array<T, N> values) {
  std::ranges::nth_element(values, values.begin() + N / 2);
  return values[N / 2];
}

constexpr size_t divide_up(size_t a, size_t b) { return (a + b - 1) / b; }

}  // namespace tidemesh
