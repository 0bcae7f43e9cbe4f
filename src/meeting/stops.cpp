#include "meeting/stops.h"

#include <numeric>

#include "base/algorithms.h"

namespace tidemesh::meeting {

std::vector<Stop> stops_of(const Log& log, const PeerId& id) {
  const auto spares = [&](const Entry& of_all) {
    return of_all.basis ? contains(of_all.basis->names, Reader{id.key}.u64()) : log.is_chair(id);
  };
  std::vector<Stop> stops;
  const auto add = [&](const Subject& subject, Stop stop) {
    for (const Entry* order : log.orders().counting(subject)) {
      if (is_stop(*order) && !(subject.who == kEverybody && spares(*order))) stop.id += order->name();
    }
    if (stop.id != 0) stops.push_back(stop);
  };
  std::set<uint64_t> dismissals;  // which put it under a muting of everybody
  for (const Entry* word : log.orders().chairs().entries_about(id)) {
    if (word->as<Dismissal>() && word->as<Dismissal>()->mutes)
      dismissals.insert(word->as<Dismissal>()->number);
  }
  add({kTopic<Mute>, kEverybody},
      {std::accumulate(dismissals.begin(), dismissals.end(), EntryId{}), true, false});
  add({kTopic<Mute>, id}, {0, true, false});
  EntryId bars_brought_back = 0;
  for (const Entry* light : log.orders().counting({kTopic<Spotlight>})) {
    const auto is_its_bar = [&](EntryId name) {
      return log.orders().find(name) && log.orders().find(name)->subject().who == id;
    };
    if (light->basis && light->as<Spotlight>()->who != id &&
        std::ranges::any_of(light->basis->names, is_its_bar))
      bars_brought_back += light->name();
  }
  add({kTopic<CameraOrder>, id}, {bars_brought_back, false, true});
  add({kTopic<Certificate>, id}, {0, true, true});
  return stops;
}

}  // namespace tidemesh::meeting
