#pragma once

#include <string_view>

#include "judge/evidence.h"
#include "judge/recovery.h"
#include "judge/scores.h"

namespace tidemesh::lab {

// Every figure of docs/promises.md, in its order.
struct Figures {
  struct Figure {
    std::string_view key;
    std::optional<double> value;  // nothing where there was nothing to measure
  };
  std::vector<Figure> list;

  std::optional<double> operator[](std::string_view key) const;
};

// Breaches are counted over `counted_span`, which for the whole run takes in the warm-up too.
Figures make_figures(const Evidence& evidence, Span window, const WindowScore& score,
                     const Recovery& recovery, const Breaches& breaches, Span counted_span);

// One line for each goal that the figures miss.
std::vector<std::string> check_expectation(const Expectation& expectation, const Figures& figures);

}  // namespace tidemesh::lab
