#include "relay/spares.h"

#include <cmath>

namespace tidemesh {
namespace {

constexpr size_t kMostAgainstRuns = 10;

}  // namespace

size_t cheapest_spares(size_t symbols, double loss, double harm) {
  const auto k = static_cast<double>(symbols);
  if (harm * k * loss <= 1) return 0;
  // `exactly` is the chance that the last symbol needed arrives with the latest spare.
  double exactly = std::pow(1 - loss, k);
  double short_of = 1 - exactly;
  size_t best = 0;
  double least = harm * short_of;
  for (size_t spares = 1; spares <= symbols / 2 + 4 && static_cast<double>(spares) < least; ++spares) {
    const auto r = static_cast<double>(spares);
    exactly *= loss * (k + r - 1) / r;
    short_of -= exactly;
    if (r + harm * short_of < least) {
      least = r + harm * short_of;
      best = spares;
    }
  }
  return best;
}

size_t spares_against_runs(size_t symbols, double loss, double persistence, double harm) {
  const double ends = 1 - persistence;
  // A run is under way at the first symbol, or begins at a later one.
  double risk = loss * (1 + static_cast<double>(symbols - 1) * ends);
  size_t spares = 0;
  for (; harm * risk * ends > 1 && spares < kMostAgainstRuns; risk *= persistence) ++spares;
  return spares;
}

}  // namespace tidemesh
