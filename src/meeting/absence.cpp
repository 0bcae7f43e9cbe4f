#include "meeting/absence.h"

#include "base/algorithms.h"
#include "meeting/admission.h"

namespace tidemesh::meeting {

std::optional<Date> user_is_out_since(const Log& log, const PeerId& node, Date today) {
  const Entry* entry = log.find({kTopic<Absence>, node, Absence::slot()});
  const Absence* absence = entry ? entry->as<Absence>() : nullptr;
  if (!absence || absence->is_over || is_exempt(log, node, today)) return std::nullopt;
  std::optional<Date> since;
  for (const Entry* order : log.orders().live(kDoor)) {
    if (order->as<Closing>() && !contains(absence->knew, order->name()))
      since = std::min(since.value_or(entry->stamp), log.orders().date_of(*order));
  }
  return since;
}

}  // namespace tidemesh::meeting
