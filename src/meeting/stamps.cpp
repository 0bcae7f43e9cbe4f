#include "meeting/stamps.h"

#include <algorithm>

#include "meeting/stops.h"

namespace tidemesh::meeting {

std::vector<const Entry*> rivals_of(const Log& log, const Body& order) {
  const Entry draft{{}, 0, order};
  const Subject subject = draft.subject();
  std::vector<const Entry*> rivals;
  const auto add = [&](const Entry* rival) {
    if (rival) rivals.push_back(rival);
  };
  const bool has_order_for_all = subject.topic == kTopic<Mute> || subject.topic == kTopic<LowerHand>;
  const auto is_bar = [](const CameraOrder* camera) { return camera && camera->place == Place::barred; };
  if (const Spotlight* light = draft.as<Spotlight>(); light && is_bar(log.find<CameraOrder>(light->who)))
    add(log.find({kTopic<CameraOrder>, light->who}));
  if (const Spotlight* light = log.find<Spotlight>();
      light && light->who == subject.who && is_bar(draft.as<CameraOrder>()))
    add(log.find({kTopic<Spotlight>}));
  if (draft.as<Appointment>() || draft.as<Dismissal>()) {
    add(log.latest_appointment(subject.who));
    add(log.dismissal_of(subject.who));
  } else if (draft.as<Door>() || draft.as<NewLink>() || (has_order_for_all && subject.who == kEverybody)) {
    for (const Entry& each : log.between({subject.topic}, {subject.topic + 1})) add(&each);
  } else {
    add(log.find(subject));
    if (has_order_for_all) add(log.find({subject.topic, kEverybody}));
  }
  return rivals;
}

Stamp term_for(const Log& log, const PeerId& signer, const Body& order, Stamp stamp) {
  const Entry* appointment = log.latest_appointment(signer);
  Stamp term = appointment ? appointment->stamp : 0;
  if (const auto* appointed = std::get_if<Appointment>(&order))
    term = stamp > kFirstAppointment ? muting_outlived_by(log, appointed->who, stamp).value_or(stamp) : 0;
  if (const auto* dismissed = std::get_if<Dismissal>(&order)) {
    // With its own stamp it is a stop: that member falls under a muting of everybody.
    const Entry* own = log.find({kTopic<Mute>, dismissed->who});
    const Entry* all = log.find({kTopic<Mute>, kEverybody});
    const bool mutes = all && is_stop(*all) && (!own || own->order() < all->order());
    term = mutes ? stamp : muting_outlived_by(log, dismissed->who, stamp).value_or(0);
  }
  return term > kFirstAppointment ? term : 0;
}

Result<Stamp> stamp_for(const Log& log, const PeerId& chair, const std::vector<Body>& orders, Date today) {
  Stamp stamp = today;
  if (const Entry* dismissal = log.dismissal_of(chair)) stamp = std::max(stamp, dismissal->stamp + 1);
  if (const Entry* terms = log.latest_appointment(chair))
    stamp = std::max(stamp, terms->as<Appointment>()->since + 1);
  for (const Body& order : orders) {
    for (const Entry* rival : rivals_of(log, order)) {
      if (is_wild(rival->stamp, today) && rival->author != chair && log.is_chair(rival->author)) {
        return fail(
            "chair {:.8} has dated an order on this beyond any clock; the organiser must dismiss them",
            rival->author.to_string());
      }
      const bool may_be_corrected = rival->author != chair && (rival->as<Door>() || rival->as<NewLink>());
      stamp = std::max(stamp, rival->stamp + (may_be_corrected ? kRoomForCorrections : 1));
    }
  }
  return stamp;
}

}  // namespace tidemesh::meeting
