#include "judge/breaches.h"

#include <fmt/core.h>

#include <algorithm>

namespace tidemesh::lab {
namespace {

constexpr std::array<std::string_view, kBreachKinds> kHeadings{
    "promise 1, wrong frame",     "promise 2, out of order", "promise 2, late",
    "promise 2, unreported miss", "promise 3, starved pair", "promise 3, slow recovery",
    "promise 4, over cap",        "promise 4, unsteady rate"};

}  // namespace

void Breaches::Kind::keep(Example example) {
  const auto place =
      std::ranges::find_if(worst, [&](const Example& kept) { return example.worse_than(kept); });
  worst.insert(place, std::move(example));
  if (worst.size() > kExamples) worst.pop_back();
}

void Breaches::merge(const Breaches& other) {
  for (size_t i = 0; i < kBreachKinds; ++i) {
    const Kind& theirs = other.kinds_[i];
    kinds_[i].times.insert(kinds_[i].times.end(), theirs.times.begin(), theirs.times.end());
    for (const Example& example : theirs.worst) kinds_[i].keep(example);
  }
}

size_t Breaches::count(Breach breach, Span span) const {
  return std::ranges::count_if(kinds_[static_cast<size_t>(breach)].times,
                               [&](Duration at) { return span.contains(at); });
}

std::vector<std::string> Breaches::describe(Breach breach) const {
  const Kind& kind = kinds_[static_cast<size_t>(breach)];
  const std::string_view heading = kHeadings[static_cast<size_t>(breach)];
  std::vector<std::string> lines;
  for (const Example& example : kind.worst) {
    lines.push_back(fmt::format("{}: at {:.3f} s, {}", heading, to_seconds(example.at), example.text));
  }
  if (kind.times.size() > kind.worst.size()) {
    lines.push_back(fmt::format("{}: and {} more", heading, kind.times.size() - kind.worst.size()));
  }
  return lines;
}

}  // namespace tidemesh::lab
