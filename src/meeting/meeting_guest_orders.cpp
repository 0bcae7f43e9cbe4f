// The part of Meeting that gives the orders of a guest who chairs. The guest has the key and this node the
// log, so the node drafts them and the guest signs.

#include "meeting/meeting.h"

namespace tidemesh::meeting {
namespace {

tl::unexpected<Error> not_a_chair() { return fail("only a chair can do that; ask the organiser"); }

}  // namespace

Result<std::vector<Entry>> Meeting::draft_for(Instant now, const PeerId& guest, const Action& action,
                                              const PeerId& ticket) {
  using Verb = Action::Verb;
  notice_absence(now);
  if (!log_.is_chair(guest)) return not_a_chair();
  if (action.verb <= Verb::hand) return fail("that is no order");
  if (action.verb >= Verb::appoint) return fail("only the organiser can do that");
  return check_can_order(now, guest, action).and_then([&] {
    Situation situation = situation_for(now, action);
    situation.next_ticket = ticket;
    if (is_joined()) situation.company.listed.push_back(mesh_.self().id);
    return draft_orders(situation, action).map([&](std::vector<Draft> drafts) {
      return chair_.leave_unsigned(guest, situation.today, std::move(drafts));
    });
  });
}

Result<> Meeting::give_guests_orders(Instant now, std::vector<Entry> orders) {
  const auto is_authentic = [this](const Entry& order) { return order.is_authentic(log_.key()); };
  if (!std::ranges::all_of(orders, is_authentic)) return fail("that is not signed by its author");
  moment(now);
  notice_absence(now);
  // They were drafted for one of these, and the node may have been paused since, or begun to leave.
  if (!may(now, Deed::end_wait) && !may(now, Deed::admit_host)) return check(now, Deed::order);
  Result<> outcome;
  for (Entry& order : orders) {
    const EntryId id = order.id;
    const bool is_admission = order.as<Certificate>();
    if (!log_.is_chair(order.author)) return not_a_chair();
    const PeerId chair = order.author;
    order_custody_.take_own(now, chair, [&] {
      publisher()(now, std::move(order));
      return true;
    });
    if (log_.by_id(Section::orders).contains(id)) continue;
    outcome = Chair::why_not_taken(is_admission);
    break;
  }
  follow_log(now);
  return outcome;
}

}  // namespace tidemesh::meeting
