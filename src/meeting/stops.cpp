#include "meeting/stops.h"

#include <utility>

#include "meeting/clashes.h"

namespace tidemesh::meeting {
namespace {

// They wait only for the moment that an appointment takes to come.
constexpr size_t kMostEarlyStops = 64;

// An appointment whose date has yet to come says nothing of when it was given.
bool passed_by(const Log& log, const Entry& muting_of_all, const PeerId& id, Date today) {
  const Entry* appointment = log.latest_appointment(id);
  for (const Entry* word : {appointment, log.dismissal_of(id)}) {
    if (word && word->term == muting_of_all.stamp && word->term != word->stamp) return true;
  }
  return log.is_chair(id) &&
         (appointment->stamp < muting_of_all.stamp || appointment->stamp > today + kSlackMs);
}

}  // namespace

bool is_stop(const Entry& order) {
  return order.as<Removal>() || (order.as<Mute>() && order.as<Mute>()->on) ||
         (order.as<CameraOrder>() && order.as<CameraOrder>()->place == Place::barred);
}

const Entry* Log::last_stop(const Subject& subject) const {
  const auto found = stops_.find(subject);
  if (found == stops_.end()) return nullptr;
  const Entry* last = nullptr;
  for (const auto& [author, stop] : found->second) {
    if ((!last || stop.order() > last->order()) && may_say(stop)) last = &stop;
  }
  return last;
}

const Entry* Log::stop_to_tell(const Subject& subject) const {
  const Entry* last = last_stop(subject);
  for (const Entry& stop : early_stops_) {
    if (stop.subject() == subject && (!last || stop.order() > last->order()) && may_say(stop)) last = &stop;
  }
  return last;
}

std::vector<const Entry*> Log::stops_lifted_by(const Entry& order) const {
  if (is_stop(order)) return {};
  const Entry* counted = stop_to_tell(order.subject());
  const Entry* latest = counted;
  for (const Entry& stop : early_stops_) {
    if (stop.subject() == order.subject() && (!latest || stop.order() > latest->order())) latest = &stop;
  }
  std::vector<const Entry*> stops;
  if (counted) stops.push_back(counted);
  if (latest != counted) stops.push_back(latest);
  return stops;
}

bool Log::is_missed_stop(const Entry& order) const { return is_new_lifted_stop(order) && may_say(order); }

bool Log::is_early_stop(const Entry& order) const {
  return is_new_lifted_stop(order) && !may_say(order) &&
         std::ranges::find(early_stops_, order.id, &Entry::id) == early_stops_.end();
}

void Log::note_early_stop(const Entry& order) {
  if (early_stops_.size() == kMostEarlyStops) early_stops_.erase(early_stops_.begin());
  early_stops_.push_back(order);
}

bool Log::is_new_lifted_stop(const Entry& order) const {
  if (!is_stop(order)) return false;
  const Entry* held = find(order.subject());
  const Entry* last = last_stop(order.subject());
  return held && held->order() > order.order() && (!last || order.order() > last->order());
}

void Log::keep_stop(const Entry& order) {
  stops_[order.subject()].insert_or_assign(order.author, order);
  new_stops_.insert(order.subject());
}

void Log::note_missed_stop(const Entry& order) {
  keep_stop(order);
  ++version_;
}

std::vector<const Entry*> Log::take_lifted_stops(bool all) {
  if (all) {
    for (const auto& [subject, orders] : stops_) new_stops_.insert(subject);
  }
  std::vector<const Entry*> lifted;
  for (const Subject& subject : std::exchange(new_stops_, {})) {
    const Entry* stop = last_stop(subject);
    const Entry* held = find(subject);
    if (stop && held && held->order() > stop->order()) lifted.push_back(stop);
  }
  return lifted;
}

std::vector<const Entry*> Log::lifted_stops_by(const PeerId& chair) const {
  std::vector<const Entry*> lifted;
  for (const auto& [subject, orders] : stops_) {
    const Entry* stop = last_stop(subject);
    const Entry* held = find(subject);
    if (stop && stop->author == chair && held && held->order() > stop->order()) lifted.push_back(stop);
  }
  return lifted;
}

std::optional<Stamp> muting_outlived_by(const Log& log, const PeerId& id, Date today) {
  const Entry* muting = log.stop_to_tell({kTopic<Mute>, kEverybody});
  if (!muting || !passed_by(log, *muting, id, today)) return std::nullopt;
  if (log.is_chair(id)) return muting->stamp;  // it is appointed afresh as it imports the key
  for (const PeerId& about : {id, kEverybody}) {
    const Entry* order = log.find({kTopic<Mute>, about});
    if (order && order->order() > muting->order()) return muting->stamp;
  }
  return std::nullopt;
}

std::vector<Stop> stops_of(const Log& log, const PeerId& id, Date today) {
  std::vector<Stop> stops;
  if (const Entry* order = log.stop_to_tell({kTopic<Mute>, kEverybody})) {
    // News of a dismissal may yet show that it did stop this member, and it must then be new.
    const bool stopped = !passed_by(log, *order, id, today);
    stops.push_back({stopped ? order->id : ~order->id, stopped, false});
  }
  // Every page of it has that stamp.
  if (const Entry* page = log.dismissal_of(id); page && page->term == page->stamp)
    stops.push_back({page->stamp, true, false});
  if (const Entry* order = log.stop_to_tell({kTopic<Mute>, id})) stops.push_back({order->id, true, false});
  if (const Entry* order = log.stop_to_tell({kTopic<CameraOrder>, id}))
    stops.push_back({order->id, false, true});
  if (const Entry* order = log.stop_to_tell({kTopic<Certificate>, id}))
    stops.push_back({order->id, true, true});
  return stops;
}

}  // namespace tidemesh::meeting
