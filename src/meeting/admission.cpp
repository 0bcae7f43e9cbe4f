#include "meeting/admission.h"

#include <algorithm>

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// The latest order of that kind whose page of the roll speaks for this member.
template <typename Order>
const Entry* page_for(const Log& log, const PeerId& id) {
  const Fingerprint member = fingerprint_of(id);
  const Entry* latest = nullptr;
  for (const Entry& entry : log.all<Order>()) {
    const RollPage& roll = entry.as<Order>()->roll;
    if (RollPage::page_of(member, roll.pages) == roll.page && (!latest || entry.order() > latest->order()))
      latest = &entry;
  }
  return latest;
}

// The order that this member has to meet, unless it is on its roll.
template <typename Order>
const Order* hurdle_for(const Log& log, const PeerId& id) {
  const Entry* page = page_for<Order>(log, id);
  return page && !page->as<Order>()->roll.lists(log.key(), fingerprint_of(id)) ? page->as<Order>() : nullptr;
}

template <typename Order>
const Order* latest(const Log& log) {
  const auto pages = log.all<Order>();
  const auto found = std::ranges::max_element(pages, {}, &Entry::order);
  return found == pages.end() ? nullptr : (*found).template as<Order>();
}

bool is_exempt(const Log& log, const PeerId& id, Date today) {
  return log.is_chair(id) || certificate_of(log, id, today);
}

}  // namespace

Standing standing_of(const Log& log, const PeerId& id, Date today) {
  if (is_exempt(log, id, today)) return Standing::admitted;
  const Entry* membership = log.find({kTopic<Certificate>, id});
  if (membership && membership->as<Removal>()) return Standing::removed;

  const Door* door = hurdle_for<Door>(log, id);
  if (door && door->mode == DoorMode::locked) return Standing::locked_out;
  if (door && door->mode == DoorMode::waiting_room) return Standing::waiting;
  return passes_link(log, id, today) ? Standing::admitted : Standing::waiting;
}

bool passes_door(const Log& log, const PeerId& id, Date today) {
  const Door* door = hurdle_for<Door>(log, id);
  return !door || door->mode == DoorMode::open || is_exempt(log, id, today);
}

bool passes_link(const Log& log, const PeerId& id, Date today) {
  const NewLink* link = hurdle_for<NewLink>(log, id);
  const Ticket* ticket = link ? log.find<Ticket>(id) : nullptr;
  return !link || (ticket && ticket->key == link->ticket) || is_exempt(log, id, today);
}

const Certificate* certificate_of(const Log& log, const PeerId& id, Date today) {
  const Certificate* certificate = log.find<Certificate>(id);
  return certificate && today < certificate->until ? certificate : nullptr;
}

std::vector<const Entry*> grounds_for(const Log& log, const PeerId& id) {
  std::vector<const Entry*> grounds;
  const auto add = [&](const Entry* entry) {
    if (entry && !contains(grounds, entry)) grounds.push_back(entry);
  };
  add(log.find({kTopic<Founding>}));
  add(log.dismissal_of(id));
  add(log.latest_appointment(id));
  for (const Entry* order : {log.find({kTopic<Certificate>, id}), page_for<Door>(log, id),
                             page_for<NewLink>(log, id), log.find({kTopic<Title>})}) {
    if (!order) continue;
    for (const Entry& appointment : log.appointments_of(order->author)) add(&appointment);
    add(order);
  }
  add(log.find({kTopic<Ticket>, id}));
  return grounds;
}

DoorMode door_mode(const Log& log) {
  const Door* door = latest<Door>(log);
  return door ? door->mode : DoorMode::open;
}

std::optional<PeerId> current_ticket(const Log& log) {
  const NewLink* link = latest<NewLink>(log);
  return link ? std::optional{link->ticket} : std::nullopt;
}

}  // namespace tidemesh::meeting
