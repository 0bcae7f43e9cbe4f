#include "rate/price.h"

#include <algorithm>

namespace tidemesh {
namespace {

// A camera far faster than the rest is drawn towards them only so far, and so only where room is short.
constexpr double kLeastOwnShare = 0.85;
// What a camera costs at any rate: its frames' headers, and its share of speech and control.
constexpr Rate kFixedCost = Rate::from_kbps(80);
constexpr Rate kLeastPrice = Rate::from_kbps(1);
// One receiver in fifty: less than any region of a large meeting, and nobody in a small one.
constexpr size_t kStrayDivisor = 50;
constexpr double kHopeReturnsAt = 2;

}  // namespace

void CarriedRate::add(Rate camera, size_t bytes) {
  const double weight = camera.kbps() * static_cast<double>(bytes);
  weighted_kbps_ += weight * camera.kbps();
  weight_ += weight;
}

void CarriedRate::fade(double share) {
  const double kept = weight_ > 1 ? 1 - share : 0;
  weighted_kbps_ *= kept;
  weight_ *= kept;
}

Rate fair_rate(Rate own, Rate carried, double headroom) {
  const Rate present = std::max(carried, own * kLeastOwnShare);
  return std::max((present + kFixedCost) * headroom - kFixedCost, kLeastPrice);
}

std::optional<Rate> lower(std::optional<Rate> a, std::optional<Rate> b) {
  return a && b ? std::min(a, b) : a ? a : b;
}

double load_ratio(Rate at, Rate against) { return (at + kFixedCost) / (against + kFixedCost); }

bool is_hopeless(Rate price, Rate floor, bool was_hopeless) {
  return price < floor * (was_hopeless ? kHopeReturnsAt : 1);
}

std::optional<Rate> heeded_price(std::vector<Quote> quotes, size_t audience) {
  size_t hopeless = 0;
  for (const Quote& quote : quotes) hopeless += quote.hopeless ? quote.audience : 0;
  if (2 * hopeless <= audience) std::erase_if(quotes, [](const Quote& quote) { return quote.hopeless; });

  std::ranges::sort(quotes, {}, &Quote::price);
  size_t passed = 0;
  for (const Quote& quote : quotes) {
    passed += quote.audience;
    if (passed > audience / kStrayDivisor) return quote.price;
  }
  return std::nullopt;
}

}  // namespace tidemesh
