#include "meeting/stops.h"

#include <utility>

#include "meeting/clashes.h"

namespace tidemesh::meeting {
namespace {

// An appointment whose date has yet to come says nothing of when it was given.
bool passed_by(const Log& log, const Entry& muting_of_all, const PeerId& id, Date today) {
  if (!log.is_chair(id)) return false;
  const Stamp appointed = log.latest_appointment(id)->stamp;
  return appointed < muting_of_all.stamp || appointed > today + kSlackMs;
}

}  // namespace

bool is_stop(const Entry& order) {
  return order.as<Removal>() || (order.as<Mute>() && order.as<Mute>()->on) ||
         (order.as<CameraOrder>() && order.as<CameraOrder>()->place == Place::barred);
}

const Entry* Log::last_stop(const Subject& subject) const {
  const auto found = stops_.find(subject);
  return found != stops_.end() && may_say(found->second) ? &found->second : nullptr;
}

bool Log::is_missed_stop(const Entry& order) const {
  if (!is_stop(order) || !may_say(order)) return false;
  const Entry* held = find(order.subject());
  const Entry* last = last_stop(order.subject());
  return held && held->order() > order.order() && (!last || order.order() > last->order());
}

void Log::keep_stop(const Entry& order) {
  stops_.insert_or_assign(order.subject(), order);
  new_stops_.insert(order.subject());
}

void Log::note_missed_stop(const Entry& order) {
  keep_stop(order);
  ++version_;
}

std::vector<const Entry*> Log::take_lifted_stops(bool all) {
  if (all) {
    for (const auto& [subject, order] : stops_) new_stops_.insert(subject);
  }
  std::vector<const Entry*> lifted;
  for (const Subject& subject : std::exchange(new_stops_, {})) {
    const Entry* stop = last_stop(subject);
    const Entry* held = find(subject);
    if (stop && held && held->order() > stop->order()) lifted.push_back(stop);
  }
  return lifted;
}

std::vector<Stop> stops_of(const Log& log, const PeerId& id, Date today) {
  std::vector<Stop> stops;
  if (const Entry* order = log.last_stop({kTopic<Mute>, kEverybody}))
    stops.push_back({order->id, !passed_by(log, *order, id, today), false});
  if (const Entry* order = log.last_stop({kTopic<Mute>, id})) stops.push_back({order->id, true, false});
  if (const Entry* order = log.last_stop({kTopic<CameraOrder>, id}))
    stops.push_back({order->id, false, true});
  if (const Entry* order = log.last_stop({kTopic<Certificate>, id})) stops.push_back({order->id, true, true});
  return stops;
}

}  // namespace tidemesh::meeting
