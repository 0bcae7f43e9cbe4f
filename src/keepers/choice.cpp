#include "keepers/choice.h"

#include <functional>

#include "base/algorithms.h"

namespace tidemesh::keepers {
namespace {

bool will_be_back(const Candidate& each) { return each.rank >= Rank::regular; }
bool is_staff(const Candidate& each) { return each.rank >= Rank::relay; }
const PeerId& id_of(const Candidate& each) { return each.keeper.id; }

Keepers keepers_of(std::span<const Candidate> candidates) {
  Keepers keepers;
  for (const Candidate& each : candidates) keepers.push_back(each.keeper);
  return keepers;
}

bool are_a_majority(std::span<const Candidate> candidates, const auto& that) {
  const Keepers keepers = keepers_of(candidates);
  return is_majority(keepers, mask_of(keepers, [&](const Keeper& keeper) {
                       return that(*std::ranges::find(candidates, keeper.id, id_of));
                     }));
}

// The sum is odd. A chair and a relay outvote three members, who may all close their lids as the call ends.
// With 90% attendance that lacks a majority on 1.5% of days, where five equals do on 0.9% and three on 2.8%.
void give_votes(std::span<Candidate> by_rank) {
  const bool has_two_staff = by_rank.size() == kMostKeepers && std::ranges::count_if(by_rank, is_staff) == 2;
  for (Candidate& each : by_rank) each.keeper.votes = has_two_staff && is_staff(each) ? 2 : 1;
  if (by_rank.size() % 2 == 0) by_rank.front().keeper.votes = 2;
}

}  // namespace

Keepers choose(std::span<const Candidate> keepers, std::span<const Candidate> others) {
  std::vector<Candidate> all{keepers.begin(), keepers.end()};
  // One who is back with another disk takes its own place.
  std::erase_if(all, [&](const Candidate& each) { return contains(others, each.keeper.id, id_of); });
  all.insert(all.end(), others.begin(), others.end());
  std::ranges::stable_sort(all, std::greater{}, &Candidate::rank);

  std::vector<Candidate> chosen;
  const auto take = [&](size_t most, const auto& that) {
    for (const Candidate& each : all) {
      if (most == 0 || chosen.size() == kMostKeepers) return;
      if (each.rank == Rank::removed || !that(each) || contains(chosen, each.keeper.id, id_of)) continue;
      chosen.push_back(each);
      --most;
    }
  };
  const auto stays = [](const Candidate& each) { return each.is_present && will_be_back(each); };
  take(kMostKeepers, stays);
  take(1, will_be_back);
  take(kMostKeepers, std::mem_fn(&Candidate::is_present));
  take(kMostKeepers, will_be_back);
  // A newcomer who has gone may never come again, so it hands its place back to those who will.
  if (std::ranges::none_of(all, stays) || are_a_majority(keepers, stays))
    take(kMostKeepers, [](const Candidate&) { return true; });

  // In an order that does not depend on who is present.
  std::ranges::sort(chosen, {}, [&](const Candidate& each) {
    return std::ranges::find(all, each.keeper.id, id_of) - all.begin();
  });
  if (!chosen.empty()) give_votes(chosen);
  return keepers_of(are_a_majority(chosen, std::mem_fn(&Candidate::is_present)) ? chosen : keepers);
}

}  // namespace tidemesh::keepers
