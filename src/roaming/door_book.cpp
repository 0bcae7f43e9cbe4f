#include "roaming/door_book.h"

#include <algorithm>

namespace tidemesh::roaming {
namespace {

// One or two members may have just gone.
constexpr int kMissesThatTell = 3;
// A router that filters nothing lets even a guest behind a symmetric NAT in.
constexpr int kMissesThatTellAfterAPass = 8;

}  // namespace

DoorBook::Known& DoorBook::learn(const Door& door, Duration cost) {
  Known* known = find(door.id);
  if (!known) return doors_.emplace_back(Known{door, cost});
  known->run = door.run;
  known->behind_nat = door.behind_nat && !known->of_link;
  return *known;
}

DoorBook::Known* DoorBook::find(DoorId id) {
  const auto found = std::ranges::find(doors_, id, &Known::id);
  return found == doors_.end() ? nullptr : &*found;
}

void DoorBook::forget(DoorId id) {
  std::erase_if(doors_, [&](const Known& known) { return known.id == id; });
}

std::vector<DoorId> DoorBook::worth_keeping() const {
  std::vector<std::pair<Duration, DoorId>> ranked;
  for (const Known& known : doors_) {
    if (!known.of_link && !known.distrusted && !known.behind_nat) ranked.emplace_back(known.cost, known.id);
  }
  std::ranges::sort(ranked);
  std::vector<DoorId> ids;
  for (const auto& [cost, id] : ranked) ids.push_back(id);
  return ids;
}

void DoorBook::note_dial_through_nat(bool reached) {
  nats_passed_ += reached;
  nats_missed_ = reached ? 0 : nats_missed_ + 1;
}

bool DoorBook::is_open_only() const {
  return nats_missed_ >= (passes_nats() ? kMissesThatTellAfterAPass : kMissesThatTell);
}

}  // namespace tidemesh::roaming
