#include "keepers/block.h"

#include "base/random.h"

namespace tidemesh::keepers {

bool is_majority(std::span<const Keeper> keepers, Mask those) {
  int lead = 0;
  for (size_t place = 0; place < keepers.size(); ++place)
    lead += (those >> place & 1) != 0 ? keepers[place].votes : -keepers[place].votes;
  return lead > 0;
}

Keepers select(std::span<const Keeper> keepers, Mask those) {
  Keepers some;
  for (size_t place = 0; place < keepers.size(); ++place) {
    if ((those >> place & 1) != 0) some.push_back(keepers[place]);
  }
  return some;
}

bool Block::in_range() const {
  const auto fits = [&](const Keeper& each) {
    return each.votes >= 1 && each.name.size() <= Keeper::kMostNameBytes &&
           std::ranges::count(keepers, each.id, &Keeper::id) == 1;
  };
  const bool lists_nothing = ids.empty() && orders.empty() && stops.empty();
  return number >= 1 && std::max(number, era) <= kMostNumber && (previous == 0) == (number == 1) &&
         (is_root() ? !keepers.empty() : number > 1) && keepers.size() <= kMostKeepers &&
         std::ranges::all_of(keepers, fits) && (keepers.empty() || lists_nothing) && ids.size() <= kMostIds &&
         orders.size() <= kMostOrders && stops.size() <= kMostStops;
}

Digest Block::digest() const {
  uint64_t sum = 0;
  const auto add = [&](uint64_t word) { sum = scramble(sum + 0x9e3779b97f4a7c15) ^ word; };
  for (const uint64_t word :
       {number, previous, era, date, uint64_t{present}, uint64_t{holders}, uint64_t{keepers.size()}})
    add(word);
  for (const Keeper& keeper : keepers) {
    for (Reader key{keeper.id.key}; !key.empty();) add(key.u64());
    add(keeper.disk);
    add(keeper.votes);
  }
  for (const std::vector<Id>* list : {&ids, &orders, &stops}) {
    add(list->size());
    std::ranges::for_each(*list, add);
  }
  return std::max<Digest>(scramble(sum), 1);
}

}  // namespace tidemesh::keepers
