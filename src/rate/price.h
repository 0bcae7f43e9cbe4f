#pragma once

#include <optional>
#include <vector>

#include "base/rate.h"

// A price is the rate that every camera through some relays could have, if all had the same.
namespace tidemesh {

// The typical rate of the cameras whose symbols a relay passes on. The fastest count most, since the others
// are held back by something else.
class CarriedRate {
 public:
  void add(Rate camera, size_t bytes);
  // Forgets this share of what has been added.
  void fade(double share);
  // Zero if it has carried none.
  Rate rate() const { return Rate::from_kbps(weight_ > 0 ? weighted_kbps_ / weight_ : 0); }

 private:
  double weighted_kbps_ = 0;
  double weight_ = 0;
};

// The price for a camera that now sends at `own`, at relays that carry cameras at `carried` and could take
// `headroom` times their present load. Load and rates rise and fall together, so the price hardly moves when
// the sources respond to it. That is why the rule does not swing, however late they respond.
Rate fair_rate(Rate own, Rate carried, double headroom);

// Of two prices, either of which may be missing.
std::optional<Rate> lower(std::optional<Rate> a, std::optional<Rate> b);

// The load of cameras at one rate, as a share of their load at another.
double load_ratio(Rate at, Rate against);

// What some of a camera's receivers ask of it.
struct Quote {
  Rate price;
  size_t audience = 1;
  bool hopeless = false;
};

// Whether no rate that the camera can go down to would do. Those that were hopeless stay so until there is
// no doubt, or the meeting would swing between heeding them and not.
bool is_hopeless(Rate price, Rate floor, bool was_hopeless);

// The lowest price, leaving out the hopeless unless they are most of the audience, and a stray few in a
// large audience. Nothing if none is left.
std::optional<Rate> heeded_price(std::vector<Quote> quotes, size_t audience);

}  // namespace tidemesh
