#include "meeting/author.h"

#include "meeting/admission.h"

namespace tidemesh::meeting {

using Verb = Action::Verb;

// No clock is this wrong. A chair who went beyond it wanted orders that nobody could overrule.
constexpr Stamp kWildStamp = kLatestStamp / 2;

bool Author::Limit::take(Instant now) {
  if (!allowance.has(now)) return false;
  allowance.spend(now, spacing, (burst - 1) * spacing);
  return true;
}

EntryId Author::write(Moment at, Body body, Stamp after) {
  const Entry draft{identity_.id(), 0, body};
  if (const Entry* earlier = log_.find(draft.subject())) after = std::max(after, earlier->stamp);
  const Stamp stamp = std::max(log_.next_stamp(draft.section(), at.today), after + 1);
  Entry entry = Entry::sign(identity_, log_.key(), stamp, std::move(body));
  const EntryId id = entry.id;
  replicator_.publish(at.now, at.today, std::move(entry));
  return id;
}

void Author::write_as(const Identity& signer, Moment at, Stamp stamp, Body body) {
  replicator_.publish(at.now, at.today, Entry::sign(signer, log_.key(), stamp, std::move(body)));
}

Result<EntryId> Author::say(Moment at, const std::string& text) {
  if (text.find_first_not_of(" \n") == text.npos) return fail("the message is empty");
  if (text.size() > kMaxChatBytes)
    return fail("a message may have {} bytes, not {}", kMaxChatBytes, text.size());
  if (!is_plain_text(text, true)) return fail("a message must be plain text, with no control characters");
  if (!chat_.take(at.now)) return fail("you are sending too fast; wait a moment");
  const EntryId id = write(at, Chat{at.today, mesh_.self().name, text});
  if (!log_.by_id(Section::chat).contains(id))
    return fail("the chat is full of later messages; check this machine's clock");
  return id;
}

Result<> Author::raise_hand(Moment at, bool up) {
  // Raising it again must not cost its place.
  if (up == (signal_of(log_, mesh_.self(), Signal::Kind::hand) != nullptr)) return {};
  if (!own_news_.take(at.now)) return fail("you are doing that too fast; wait a moment");
  const Entry* lowering = lowering_of(log_, identity_.id());
  write(at, Signal{Signal::Kind::hand, mesh_.self().run, up}, lowering ? lowering->stamp : 0);
  return {};
}

Result<> Author::give_orders(Moment at, Present present, Present outside, const Action& action) {
  const bool for_organiser = action.verb == Verb::appoint || action.verb == Verb::dismiss;
  if (for_organiser && !organiser_key_)
    return fail("only the organiser can do that, and this node has not its key");
  if (!for_organiser && !log_.is_chair(identity_.id()))
    return fail("only a chair can do that; ask the organiser");

  Stamp stamp = log_.next_stamp(Section::orders, at.today);
  // A hand may have gone up by a clock that is ahead of this one.
  if (action.verb == Verb::lower_hand) stamp = std::max(stamp, log_.next_stamp(Section::signals, at.today));
  const Seed ticket = derive_key(
      seed_, fmt::format("tidemesh 1 ticket {} {}", stamp, static_cast<uint32_t>(mesh_.self().run)));
  Result<std::vector<Body>> orders =
      draft_orders({log_, std::move(present), std::move(outside), at.today, Identity{ticket}.id()}, action);
  if (!orders) return tl::unexpected{orders.error()};
  if (!orders_.take(at.now)) return fail("you are giving orders too fast; wait a moment");

  const uint64_t before = log_.version();
  if (for_organiser) {
    const Appointment appointment = std::get<Appointment>(orders->front());
    if (!appointment.chair) adopt_orders_of(at, appointment.who);
    const Entry* earlier = log_.find({kTopic<Appointment>, appointment.who});
    stamp = std::max(std::min(stamp, kWildStamp), earlier ? earlier->stamp + 1 : 0);
    write_as(Identity{*organiser_key_}, at, stamp, appointment);
  } else {
    for (Body& order : *orders) write_as(identity_, at, stamp, std::move(order));
  }
  if (log_.version() == before)
    return fail("the meeting takes no more such orders; dismiss the chair who has flooded it");
  if (action.verb == Verb::new_link) ticket_ = ticket;
  return {};
}

// A dismissal voids all of a chair's orders, since it could go on signing new ones with old stamps. Those
// that stood until now are given again first, in the same order.
void Author::adopt_orders_of(Moment at, const PeerId& chair) {
  std::vector<Entry> orders;
  for (const auto& [id, order] : log_.by_id(Section::orders)) {
    if (order->author == chair && order->stamp < kWildStamp) orders.push_back(*order);
  }
  const Identity organiser{*organiser_key_};
  for (Entry& order : orders) write_as(organiser, at, order.stamp + 1, std::move(order.body));
}

void Author::keep_removals(Moment at, const std::vector<Entry>& voided) {
  if (!log_.is_chair(identity_.id())) return;
  for (const Entry& order : voided) {
    if (!order.as<Removal>()) continue;
    const Stamp since = log_.find<Appointment>(identity_.id())->since;
    write_as(identity_, at, std::max(std::min(order.stamp, kWildStamp), since + 1), order.body);
  }
}

void Author::restate(Moment at, bool admitted) {
  const Member& self = mesh_.self();
  if (ticket_ && !own_ticket_) own_ticket_ = make_ticket(*ticket_, self.id);
  // One that works is not given up for that of an older link.
  const Ticket* shown = log_.find<Ticket>(self.id);
  if (own_ticket_ && (!shown || (shown->key != own_ticket_->key && shown->key != current_ticket(log_))) &&
      own_news_.take(at.now)) {
    write(at, *own_ticket_);
  }
  if (!admitted || left_) return;

  for (size_t place = 0; place < Signal::kKinds; ++place) {
    const auto kind = static_cast<Signal::Kind>(place);
    const bool on = signals_[place];
    if (kind != Signal::Kind::hand && on != (signal_of(log_, self, kind) != nullptr) &&
        own_news_.take(at.now))
      write(at, Signal{kind, self.run, on});
  }
  if (arrived_ == 0) arrived_ = at.today;
  const Visit* visit = log_.find<Visit>(self.id, static_cast<uint32_t>(self.run));
  if ((!visit || visit->name != self.name) && own_news_.take(at.now))
    write(at, Visit{self.run, self.name, arrived_});
}

void Author::witness(Moment at, const Member& gone) {
  const Visit* visit = log_.find<Visit>(gone.id, static_cast<uint32_t>(gone.run));
  if (visit && visit->left == 0 && own_news_.take(at.now)) write(at, Departure{gone.id, gone.run, at.today});
}

void Author::leave(Moment at) {
  if (std::exchange(left_, true) || arrived_ == 0) return;
  write(at, Visit{mesh_.self().run, mesh_.self().name, arrived_, at.today});
}

void Author::take_organiser_key(Moment at, const Seed& key, bool insist) {
  organiser_key_ = key;
  const Identity organiser{key};
  write_as(organiser, at, 0, founding_of(key));
  const Entry* earlier = log_.find({kTopic<Appointment>, identity_.id()});
  if (log_.is_chair(identity_.id()) || (earlier && !insist)) return;
  const Stamp since = earlier ? earlier->stamp : 0;
  // Unless it insists, its stamp is the earliest that will do: a dismissal that it has yet to hear of wins.
  write_as(organiser, at, insist ? std::max(at.today, since + 1) : 1,
           Appointment{identity_.id(), true, since});
}

}  // namespace tidemesh::meeting
