#pragma once

#include <optional>

#include "base/rate.h"

namespace tidemesh {

// What a distributor knows of its relays taken together, and of those that it serves through them.
struct Strain {
  double lasting = 0;       // utilisation, without the parity and repair that will pass or can yield
  double present = 0;       // and with all of them
  double of_full_load = 1;  // the load, as a share of what it would be with all cameras at their ceilings
  Duration queue{};         // that symbols meet at the relays
  Duration least_slack{};   // what the worst receiver's frames have to spare, after one repair
  Rate typical_relay = Rate::from_kbps(20'000);  // the capacity of the one that a symbol is likely to meet
  bool starting = false;  // routes are still forming, which looks just like an overload
};

// How busy those relays should be. Full rate is worth running them hard, for as long as the worst receiver
// can afford their queues. Once full rate is lost anyway, a little less picture buys many more frames on
// time.
double utilisation_goal(const Strain& strain);

// A first guess at the price, from the upload that the members claim and the number of copies that they want.
// Nothing if `ceiling` may well fit. It spares a meeting the overload that would otherwise have to show it.
std::optional<Rate> guess_price(Rate upload, size_t copies, Rate ceiling);

}  // namespace tidemesh
