#include "meeting/admission.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// A badge that it held or gave before its certificate ran out, in a stay that it has not ended. A relay that
// has only guests holds none.
const Entry* proof_of_overtime(const Log& log, const PeerId& id, Date today) {
  if (!may_be_in_overtime(log, id, today)) return nullptr;
  const Date until = log.find<Certificate>(id)->until;
  const Fingerprint name = veil_of(log.key(), id);
  const Entry* goodbye = log.badges().goodbye_of(name);
  const auto is_of_that_call = [&](Date date) { return date < until && until < date + kLongestMeeting; };
  for (const BadgeBook::Badge& badge : log.badges().badges_of(name)) {
    if (badge.given && badge.given->stay > (goodbye ? goodbye->stamp : kNoStay) &&
        is_of_that_call(badge.date()))
      return badge.entry;
  }
  for (const Entry& entry : log.all_by<Badges>(id)) {
    for (const Badges::Given& given : entry.as<Badges>()->given) {
      const Date date = entry.as<Badges>()->started + given.at_ms;
      if (is_of_that_call(date) && (!goodbye || goodbye->as<Goodbye>()->date < date)) return &entry;
    }
  }
  return nullptr;
}

Admission judge(const Log& log, const PeerId& id, Date today, std::vector<const Entry*>* grounds) {
  if (is_exempt(log, id, today)) return {};
  if (log.is_removed(id)) return {Standing::removed};
  if (!grounds && !is_closed(log)) return {};

  Clearance clearance{log, veil_of(log.key(), id), &id, today};
  Admission admission;
  bool is_certain = false;
  for (const Subject& subject : {kDoor, kLink}) {
    for (const Entry* order : log.orders().live(subject)) {
      if (clearance.clears(*order)) continue;
      const Doubt doubt = clearance.doubt();
      admission.awaits_page =
          clearance.awaits_page() && (admission.awaits_page || admission.standing == Standing::admitted);
      // Somebody in doubt waits even at a locked door, where a chair can see it.
      const bool is_locked = subject == kDoor && mode_of(*order) == DoorMode::locked && doubt == Doubt::none;
      admission.standing = std::max(admission.standing, is_locked ? Standing::locked_out : Standing::waiting);
      admission.doubt = std::max(admission.doubt, doubt);
      admission.may_have_just_come = clearance.awaits_word();
      is_certain |= doubt == Doubt::none;
    }
  }
  if (is_certain) admission.doubt = Doubt::none;
  if (admission.standing == Standing::admitted) admission.let_in_by = clearance.let_in_by();
  if (grounds) *grounds = clearance.grounds();
  return admission;
}

void add_once(std::vector<const Entry*>& grounds, const Entry* entry) {
  if (entry && !contains(grounds, entry)) grounds.push_back(entry);
}

// An order comes after those that show that its author chaired.
void add_after_term(std::vector<const Entry*>& grounds, const Chairs& chairs, const Entry* entry) {
  if (entry && entry->section() == Section::orders && !Chairs::is_about(*entry)) {
    for (const Entry* word : chairs.entries_about(entry->author)) {
      if (!roll_of(word->body)) add_once(grounds, word);
    }
    for (const Entry* page : chairs.pages_for(*entry)) add_once(grounds, page);
  }
  add_once(grounds, entry);
}

}  // namespace

Admission admission_of(const Log& log, const PeerId& id, Date today) {
  return judge(log, id, today, nullptr);
}

Admission admission_at_door(const Log& log, const Member& member, Date today) {
  const Admission own = admission_of(log, member.id, today);
  const bool is_users_matter = member.relays_only && own.standing == Standing::admitted &&
                               door_mode(log) != DoorMode::open && !is_exempt(log, member.id, today);
  return is_users_matter ? Admission{standing_at_door(log)} : own;
}

Standing standing_at_door(const Log& log) {
  return door_mode(log) == DoorMode::locked ? Standing::locked_out : Standing::waiting;
}

bool is_exempt(const Log& log, const PeerId& id, Date today) {
  return log.is_chair(id) || certificate_of(log, id, today) || proof_of_overtime(log, id, today);
}

bool may_be_in_overtime(const Log& log, const PeerId& id, Date today) {
  const Certificate* certificate = log.find<Certificate>(id);
  return certificate && certificate->until <= today && today - certificate->until < kLongestMeeting;
}

size_t count_lapsed(const Log& log, Date today) {
  if (!is_closed(log)) return 0;
  return static_cast<size_t>(std::ranges::count_if(log.all<Certificate>(), [&](const Entry& order) {
    const Certificate* certificate = order.as<Certificate>();
    return certificate && certificate->until <= today && !is_exempt(log, certificate->who, today);
  }));
}

const Certificate* certificate_of(const Log& log, const PeerId& id, Date today) {
  const Certificate* certificate = log.find<Certificate>(id);
  return certificate && today < certificate->until ? certificate : nullptr;
}

std::vector<const Entry*> grounds_for(const Log& log, const PeerId& id, Date today) {
  const Ledger& orders = log.orders();
  std::vector<const Entry*> grounds;
  const auto add = [&](const Entry* entry) { add_once(grounds, entry); };
  const auto add_with_term = [&](const Entry* entry) { add_after_term(grounds, orders.chairs(), entry); };
  add(orders.chairs().founding());
  // One page is enough to end a term.
  std::set<Stamp> dismissals;
  for (const Entry* word : orders.chairs().entries_about(id)) {
    if (!roll_of(word->body) || dismissals.insert(word->stamp).second) add(word);
  }
  for (const Entry* order : orders.live({kTopic<Certificate>, id})) add_with_term(order);
  // Whoever has missed a removal altogether must still stop that member's devices.
  for (const Entry* order : orders.counting({kTopic<Certificate>, id})) {
    if (order->as<Removal>()) add_with_term(order);
  }
  // It may be going by an order that is void.
  for (const Entry* order : orders.void_orders()) {
    const Subject subject = order->subject();
    const bool bears_on_it =
        subject == kDoor || subject == kLink || subject == Subject{kTopic<Certificate>, id};
    if (bears_on_it && !orders.is_replaced(subject, *order))
      std::ranges::for_each(orders.chairs().pages_for(*order), add);
  }
  std::vector<const Entry*> cleared;
  judge(log, id, today, &cleared);
  for (const Subject& subject : {kDoor, kLink}) {
    for (const Entry* order : orders.live(subject)) {
      if (!order->basis) order = orders.latest_old(subject, veil_of(log.key(), id));
      add_with_term(order);
    }
  }
  std::ranges::for_each(cleared, add_with_term);
  add(proof_of_overtime(log, id, today));
  if (may_be_in_overtime(log, id, today)) add(log.badges().goodbye_of(veil_of(log.key(), id)));
  add_with_term(log.find({kTopic<Title>}));
  add(log.find({kTopic<Ticket>, id}));
  return grounds;
}

std::vector<const Entry*> orders_about(const Log& log, const PeerId& id, Date today) {
  std::vector<const Entry*> orders = grounds_for(log, id, today);
  for (const Subject& subject :
       {Subject{kTopic<Mute>, id}, Subject{kTopic<Mute>, kEverybody}, Subject{kTopic<CameraOrder>, id}}) {
    for (const Entry* order : log.orders().live(subject))
      add_after_term(orders, log.orders().chairs(), order);
  }
  // A node that lacks the founding has never been in the meeting, and must not take itself to have been.
  std::erase_if(orders, [](const Entry* each) {
    return each->section() != Section::orders || each->as<Title>() || each->as<Founding>();
  });
  return orders;
}

std::vector<EntryId> closings_cleared(const Log& log, const PeerId& id, Date today) {
  std::vector<EntryId> names;
  Clearance clearance{log, veil_of(log.key(), id), &id, today};
  for (const Entry* order : log.orders().live(kDoor)) {
    if (order->as<Closing>() && names.size() < Badges::kMostUnder &&
        (is_exempt(log, id, today) || clearance.clears(*order)))
      names.push_back(order->name());
  }
  return names;
}

DoorMode door_mode(const Log& log) {
  const Entry* order = log.find(kDoor);
  return order ? mode_of(*order) : DoorMode::open;
}

std::optional<PeerId> current_ticket(const Log& log) {
  const Entry* link = log.find(kLink);
  return link ? std::optional{ticket_of(*link)} : std::nullopt;
}

bool may_show_ticket(const Log& log, const PeerId& member, const PeerId& key) {
  const Ticket* shown = log.find<Ticket>(member);
  if (!shown || shown->key == key) return !shown;
  const Ledger& orders = log.orders();
  const auto rank_of = [&](const PeerId& ticket) -> std::optional<std::pair<bool, Date>> {
    for (const Entry* link : orders.counting(kLink)) {
      if (ticket_of(*link) == ticket)
        return std::pair{!orders.is_replaced(kLink, *link), orders.date_of(*link)};
    }
    return std::nullopt;
  };
  const auto is_its_link = [&](const Entry* order) {
    return order->subject() == kLink && ticket_of(*order) == key;
  };
  const auto rank = rank_of(key);
  return rank || std::ranges::any_of(orders.void_orders(), is_its_link) ? rank > rank_of(shown->key) : true;
}

bool is_closed(const Log& log) { return door_mode(log) != DoorMode::open || log.find(kLink); }

std::vector<const Entry*> barriers_in_force(const Log& log) {
  std::vector<const Entry*> barriers;
  for (const PeerId& id : log.removed()) barriers.push_back(log.find({kTopic<Certificate>, id}));
  for (const Subject& subject : {kDoor, kLink}) {
    std::ranges::copy_if(log.orders().live(subject), std::back_inserter(barriers), [&](const Entry* order) {
      return subject == kLink || mode_of(*order) != DoorMode::open;
    });
  }
  std::ranges::sort(barriers, {}, &Entry::name);
  return barriers;
}

}  // namespace tidemesh::meeting
