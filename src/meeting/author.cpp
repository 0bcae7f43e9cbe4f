#include "meeting/author.h"

#include "base/algorithms.h"
#include "meeting/admission.h"
#include "meeting/attendance.h"
#include "meeting/clashes.h"
#include "meeting/lost_removals.h"

namespace tidemesh::meeting {

using Verb = Action::Verb;

// One author's oldest hosting gives way in time, and anybody at the door can make a host write more. So those
// of the guests who are still here are written again well before that.
constexpr uint64_t kRenewHostingAfter = 256;
// A chair notes at once those who have chat or a ticket to lose. The rest wait, so that they share an entry.
constexpr Duration kFullRoundEvery = 2min;
// Longer than a made-up member lasts.
constexpr Duration kReportEvery = 2500ms;
constexpr Date kSlowestClock = 366 * kDay;
// From another holder of the organiser's key, or from a member who got them before this node crashed.
constexpr Duration kPagesComeWithin = 30s;

bool Author::Limit::take(Instant now) {
  if (!allowance.has(now)) return false;
  allowance.spend(now, spacing, (burst - 1) * spacing);
  return true;
}

std::optional<EntryId> Author::write(Moment at, Body body, Stamp earliest) {
  const Entry draft{identity_.id(), 0, body};
  if (const Entry* earlier = log_.find(draft.subject())) earliest = std::max(earliest, earlier->stamp + 1);
  const Stamp stamp = std::max(log_.next_stamp(draft.section(), at.today), earliest);
  Entry entry = Entry::sign(identity_, log_.key(), stamp, std::move(body));
  const EntryId id = entry.id;
  replicator_.publish(at.now, at.today, std::move(entry));
  return log_.by_id(draft.section()).contains(id) ? std::optional{id} : std::nullopt;
}

void Author::write_as(const Identity& signer, Moment at, Stamp stamp, Body body) {
  const Stamp term = term_for(log_, signer.id(), body, stamp);
  replicator_.publish(at.now, at.today, Entry::sign(signer, log_.key(), stamp, std::move(body), term));
}

// It keeps its term, or it would outlast a dismissal that makes the order void.
EntryId Author::sign_again(Moment at, const Entry& order, Stamp stamp) {
  Body body = order.body;
  // With its new stamp it would beat an order about everybody that came after it, so it says what that does.
  // Another chair's stamp may be by a fast clock, and so lets nobody speak.
  const Entry* all = log_.find({kTopic<Mute>, kEverybody});
  if (Mute* mute = std::get_if<Mute>(&body);
      mute && mute->who != kEverybody && all && all->stamp > order.stamp) {
    const bool is_own = all->author == order.author;
    if (!all->as<Mute>()->on) {
      mute->on &= !is_own;
    } else if (!log_.is_chair(mute->who)) {
      mute->on |= is_own || all->stamp <= common_date_.from(log_, at.today);
    }
  }
  const Entry entry = Entry::sign(identity_, log_.key(), stamp, std::move(body), order.term);
  replicator_.publish(at.now, at.today, entry);
  return entry.id;
}

Result<> Author::raise_hand(Moment at, bool up) {
  // Raising it again must not cost its place.
  if (up == (signal_of(log_, mesh_.self(), Signal::Kind::hand) != nullptr)) return {};
  if (!own_news_.take(at.now)) return fail("you are doing that too fast; wait a moment");
  return write_hand(at, up);
}

Result<> Author::write_hand(Moment at, bool up) {
  const Entry* lowering = up ? lowering_of(log_, identity_.id()) : nullptr;
  if (!write(at, Signal{Signal::Kind::hand, mesh_.self().run, up}, lowering ? lowering->stamp + 1 : 0))
    return fail("the meeting did not take that; try again in a moment");
  hand_up_ = up;
  return {};
}

Result<> Author::give_orders(Moment at, Present present, Present outside, const Action& action) {
  const bool for_organiser = action.verb == Verb::appoint || action.verb == Verb::dismiss;
  if (for_organiser && !organiser_key_)
    return fail("only the organiser can do that, and this node has not its key");
  if (!for_organiser && !log_.is_chair(identity_.id()))
    return fail("only a chair can do that; ask the organiser");

  const Seed ticket = derive_key(seed_, fmt::format("tidemesh 1 ticket {} {} {}", at.today, log_.version(),
                                                    static_cast<uint32_t>(mesh_.self().run)));
  // By a slow clock a certificate would be born expired, and a lock would pass last week's visitors. Members
  // who lie about the date can only make a certificate last longer, and not for ever.
  const Date today = std::clamp(common_date_.from(log_, at.today), at.today, at.today + kSlowestClock);
  // Made-up sightings can make that slow, and no frame moves meanwhile.
  Seen seen = has_roll(action) || action.verb == Verb::appoint ? seen_in(log_, present, today) : Seen{};
  lookout_.add_to(seen, today);
  Situation situation{log_,  std::move(present),    std::move(outside),
                      today, Identity{ticket}.id(), std::move(seen)};
  const std::vector<Doubt> doubts = ghosts_.doubts(situation, action, replicator_.visits_in_step_at());
  for (const Doubt& doubt : doubts) {
    if (!doubt.on_roll) situation.ghosts.insert(doubt.id);
  }
  Result<std::vector<Body>> orders = draft_orders(situation, action);
  if (!orders) return tl::unexpected{orders.error()};
  const Identity signer{for_organiser ? *organiser_key_ : seed_};
  Result<Stamp> stamp = stamp_for(log_, signer.id(), *orders, common_date_.from(log_, at.today));
  if (!stamp) return tl::unexpected{stamp.error()};
  // A hand may have gone up by a clock that is ahead of this one. And a guest that has yet to hear of this
  // order signs its hand again at each new host, with the next stamp.
  if (action.verb == Verb::lower_hand)
    stamp = std::max(*stamp, log_.next_stamp(Section::signals, at.today) + kRoomForCorrections);
  if (!orders_.take(at.now)) return fail("you are giving orders too fast; wait a moment");

  const std::vector<Unheard> unheard = ghosts_.unheard(
      action, *orders, {at.now, at.today}, common_date_.from(log_, at.today), replicator_.freshness());
  if (const Entry* all = log_.find({kTopic<Mute>, kEverybody});
      action.verb == Verb::mute && action.all && all && !all->as<Mute>()->on)
    take_back_mutes(at, all->stamp);
  const uint64_t before = log_.version();
  const bool is_alone = mesh_.linked().empty();
  // A stamp that had to follow a wrong date only counts, and does not tell the time either.
  const bool tells_the_time =
      common_date_.is_borne_out(log_, at.today) && *stamp <= common_date_.from(log_, at.today) + kSlackMs;
  const bool needs_dating = !for_organiser && action.verb != Verb::lower_hand && !tells_the_time;
  const bool is_one_order = action.verb == Verb::door || action.verb == Verb::new_link;
  const size_t topic = orders->front().index();
  Closing closing{*stamp, common_date_.from(log_, at.today), 0, tells_the_time};
  for (const Entry* rival : rivals_of(log_, orders->front()))
    closing.after = std::max(closing.after, rival->stamp);
  for (Body& order : *orders) {
    const Stamp after = latest_rival_known(log_, identity_.id(), order);
    const bool is_dated = needs_dating && (!is_one_order || &order == &orders->front());
    const Stamp term = term_for(log_, signer.id(), order, *stamp);
    const Entry entry = Entry::sign(signer, log_.key(), *stamp, std::move(order), term);
    replicator_.publish(at.now, at.today, entry);
    if (is_dated && log_.version() != before)
      write(at,
            Dating{entry.id, at.today, after, is_alone ? Dating::State::unshared : Dating::State::shared});
    ghosts_.watch(at.now, entry, doubts, unheard);
    if (given_alone_) given_alone_->push_back(entry);
  }
  if (log_.version() == before)
    return fail("the meeting takes no more such orders; dismiss the chair who has flooded it");
  if (is_one_order && has_roll(action)) write(at, dating_of(topic, closing));
  if (action.verb == Verb::new_link) take_ticket(ticket);
  return {};
}

// Muting everybody leaves a chair to its own order. One that had been overruled, by a chair who had yet to
// hear of it, is taken back. That is dated by the order that overruled it, so that it lifts no mute given
// since.
void Author::take_back_mutes(Moment at, Stamp unmuted) {
  std::vector<PeerId> chairs;
  for (const Entry& order : log_.all<Mute>()) {
    const Mute& own = *order.as<Mute>();
    if (own.on && order.stamp < unmuted && log_.is_chair(own.who)) chairs.push_back(own.who);
  }
  for (const PeerId& chair : chairs) write_as(identity_, at, unmuted, Mute{chair, false});
}

// Such a mute may come only after everybody has been muted again. Where stamps may not tell the time, it
// stands.
void Author::take_back_late_mutes(Moment at) {
  const PeerId& self = identity_.id();
  if (!all_muted(log_) || log_.dismissal_of(self)) return;
  bool has_muted_chair = false;
  for (const Entry& order : log_.all<Mute>()) {
    if (!order.as<Mute>()->on || !log_.is_chair(order.as<Mute>()->who)) continue;
    if (log_.find<Dating>(order.author, order.id)) return;
    has_muted_chair = true;
  }
  if (!has_muted_chair) return;
  Stamp unmuted = 0;
  for (const Entry* order : log_.overruled()) {
    const Mute* mute = order->as<Mute>();
    if (mute && mute->who == kEverybody && !mute->on && order->author == self &&
        !log_.find<Dating>(self, order->id))
      unmuted = std::max(unmuted, order->stamp);
  }
  take_back_mutes(at, unmuted);
}

void Author::take_ticket(const Seed& ticket) {
  if (ticket_ && !contains(other_tickets_, *ticket_)) other_tickets_.push_back(*ticket_);
  ticket_ = ticket;
}

void Author::follow_link() {
  if (std::exchange(link_followed_, current_ticket(log_)) == link_followed_ || !link_followed_) return;
  const auto is_current = [&](const Seed& ticket) { return Identity{ticket}.id() == link_followed_; };
  if (ticket_ && is_current(*ticket_)) return;
  const auto found = std::ranges::find_if(other_tickets_, is_current);
  if (found == other_tickets_.end()) return;
  take_ticket(Seed{*found});
  own_ticket_.reset();
}

// What it has now learnt was there before. If that bears a time which has yet to come, a clock was wrong, and
// it must not win for that reason.
void Author::note_caught_up(Moment at) {
  if (!given_alone_) return;
  const std::vector<Entry> given = *std::exchange(given_alone_, std::nullopt);
  const Date today = std::min(at.today, common_date_.from(log_, at.today));
  for (const Entry& order : given) {
    const bool has_lost = std::ranges::any_of(rivals_of(log_, order.body), [&](const Entry* rival) {
      return rival->stamp > std::max(today, order.stamp) && !contains(given, rival->id, &Entry::id);
    });
    if (!has_lost || order.author != identity_.id()) continue;
    if (const Result<Stamp> stamp =
            stamp_for(log_, order.author, {order.body}, common_date_.from(log_, at.today)))
      sign_again(at, order, *stamp);
  }
  if (!mesh_.linked().empty()) share_datings(at);
}

// Nobody can have answered an order that had not left this node. If this node's clock turns out to be slow,
// that order was given later than its stamp says.
void Author::share_datings(Moment at) {
  const PeerId& self = identity_.id();
  std::vector<Dating> unshared;
  for (const Entry& entry : log_.between({kTopic<Dating>, self}, {kTopic<Dating>, self, UINT64_MAX})) {
    if (entry.as<Dating>()->state == Dating::State::unshared) unshared.push_back(*entry.as<Dating>());
  }
  const Date today = common_date_.from(log_, at.today);
  for (Dating& dating : unshared) {
    dating.state = Dating::State::shared;
    write(at, dating);
    if (today <= at.today || dating.given > at.today || log_.dismissal_of(self)) continue;
    const std::vector<Entry> pages = pages_of(log_, self, dating.order);
    if (pages.empty()) continue;
    const Entry* winner = std::ranges::max(rivals_of(log_, pages.front().body), {}, &Entry::order);
    const Date given = dating.given + (today - at.today);
    if (winner->author != self && winner->stamp > pages.front().stamp + 1 && winner->stamp < given)
      give_again(at, pages, given);
  }
}

std::optional<EntryId> Author::give_again(Moment at, const std::vector<Entry>& pages, Date given) {
  if (pages.empty() || !log_.is_chair(identity_.id())) return std::nullopt;
  const Result<Stamp> stamp = stamp_for(log_, identity_.id(), {pages.front().body}, given);
  if (!stamp) return std::nullopt;
  for (const Entry& page : pages) sign_again(at, page, *stamp);
  return log_.find(pages.front().subject())->id;
}

void Author::settle_clashes(Moment at) {
  const PeerId& self = identity_.id();
  if (!log_.is_chair(self)) return;
  if (!mesh_.linked().empty()) share_datings(at);
  const Date today = common_date_.from(log_, at.today);
  for (const Clash& clash : clashes_of(log_, self, common_date_, at.today)) {
    using enum Clash::Verdict;
    if (clash.verdict == unsure) {
      if (!log_.find<Dating>(self, clash.winner))
        write(at, Dating{clash.winner, 0, 0, Dating::State::unsure});
    } else if (clash.verdict == own_is_earlier) {
      write(at, Dating{clash.winner, 0, 0, Dating::State::shared});
    } else if (const std::optional<EntryId> id = give_again(at, clash.own, today)) {
      // It keeps its date, so that it does not beat what a third chair has ordered since.
      write(at, Dating{*id, clash.given, clash.after,
                       clash.verdict == own_is_safer ? Dating::State::unsure : Dating::State::again});
    }
  }
  take_back_late_mutes(at);
}

void Author::keep_tally(Moment at, bool caught_up) {
  // A node that lacks the founding and the first appointment knows that without being told.
  if (log_.by_id(Section::orders).size() <= 2 || !log_.is_chair(identity_.id())) return;
  const Tally& tally = replicator_.freshness().tallies().own();
  const Tally* last = log_.find<Tally>(identity_.id());
  // The last may count an order that was lost with this node's disk, and then nobody could show it.
  if ((!last || exceeds(tally, *last) || (caught_up && exceeds(*last, tally))) && tallies_.take(at.now))
    write(at, tally);
}

void Author::keep_removal(Moment at, Entry removal) {
  removal.countersign(identity_, log_.key());
  replicator_.publish(at.now, at.today, removal);
  if (log_.by_id(Section::orders).contains(removal.id)) return;
  // The dismissal does not name this member, or the stamp is wild. A chair can give the order itself.
  // But not with a later stamp, by which it would beat the orders that have overruled it elsewhere.
  const Stamp stamp = std::min(removal.stamp, kWildStamp);
  if (log_.is_chair(identity_.id()) && stamp >= stamp_for(log_, identity_.id(), {}, 0).value())
    write_as(identity_, at, stamp, removal.body);
  if (const std::optional<LostRemoval> loss = loss_of(log_, removal)) write(at, *loss);
}

void Author::keep_own_orders(Moment at, const std::vector<Entry>& voided) {
  void_orders_.note(at.now, voided);
  for (const Entry& order : void_orders_.take_due(at.now, at.today, common_date_))
    write_as(identity_, at, order.stamp, order.body);
}

void Author::finish_dismissals(Moment at, const Present& present) {
  if (!organiser_key_) return;
  std::map<PeerId, Instant> earlier = std::exchange(half_dismissed_since_, {});
  for (const Entry& page : log_.all<Dismissal>()) {
    const PeerId& who = page.as<Dismissal>()->who;
    if (log_.is_half_dismissed(who) && !log_.is_chair(who))
      half_dismissed_since_[who] = earlier.try_emplace(who, at.now).first->second;
  }
  for (const auto& [who, since] : half_dismissed_since_) {
    if (at.now >= since + kPagesComeWithin)
      std::ignore = give_orders(at, present, {}, {Verb::dismiss, who.to_string()});
  }
}

void Author::correct_rolls(Moment at) {
  const bool is_cut_off = replicator_.freshness().is_cut_off();
  const bool has_all_visits = !is_cut_off && replicator_.freshness().is_complete(Section::visits);
  const bool is_fetching = replicator_.freshness().is_fetching(Section::visits, at.now);
  for (Entry& page : ghosts_.take_corrections(at.now, at.today, has_all_visits, is_fetching, is_cut_off)) {
    if (!log_.is_chair(identity_.id())) return;
    // It is the same order, given at the same time, and the latest page speaks for it.
    std::optional<Dating> dating;
    for (const Entry* earlier : rivals_of(log_, page.body)) {
      const Dating* own = log_.find<Dating>(identity_.id(), earlier->id);
      if (own && earlier->stamp + 1 >= page.stamp) dating = *own;
    }
    if (page.author != identity_.id()) page.term = term_for(log_, identity_.id(), page.body, page.stamp);
    const EntryId id = sign_again(at, page, page.stamp);
    if (dating) write(at, Dating{id, dating->given, dating->after, dating->state});
  }
  for (Entry& page :
       ghosts_.take_corrections_for_others(at.now, common_date_.from(log_, at.today), replicator_.freshness(),
                                           replicator_.visits_in_step_at(), organiser_key_.has_value()))
    write_as(identity_, at, page.stamp, std::move(page.body));
}

void Author::keep_lookout(Moment at, bool last) {
  lookout_.look(mesh_);
  if (at.now < report_at_ && !last) return;
  report_at_ = at.now + kReportEvery;
  std::vector<Sighting> report = lookout_.report(log_, mesh_, at.today);
  if (report.empty()) return;
  for (Sighting& sighting : renewals(log_, identity_.id(), at.today)) write(at, std::move(sighting));
  for (Sighting& sighting : report) write(at, std::move(sighting));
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
  renew_hostings(at);
  if (!admitted) return;

  // An earlier run's word, which this node's disk lacked, may bear a later stamp.
  const Signal* hand = log_.find<Signal>(self.id, static_cast<uint64_t>(Signal::Kind::hand));
  if (hand_up_ && (!hand || hand->run != self.run) && own_news_.take(at.now))
    std::ignore = write_hand(at, true);
  for (size_t place = 0; place < Signal::kKinds; ++place) {
    const auto kind = static_cast<Signal::Kind>(place);
    const bool on = signals_[place];
    if (kind != Signal::Kind::hand && on != (signal_of(log_, self, kind) != nullptr) &&
        own_news_.take(at.now))
      write(at, Signal{kind, self.run, on});
  }
}

void Author::host(Moment at, const Hosting& guest) {
  write(at, guest);
  ++hostings_written_;
  guests_.erase(guest.pass.run);
  if (guest.stage == Hosting::Stage::here) guests_.emplace(guest.pass.run, Hosted{guest, hostings_written_});
  renew_hostings(at);
}

void Author::renew_hostings(Moment at) {
  for (auto& [run, guest] : guests_) {
    const bool ageing = hostings_written_ >= guest.written_as + kRenewHostingAfter;
    const bool lost = !log_.find<Hosting>(identity_.id(), static_cast<uint32_t>(run));
    if (!ageing && !(lost && own_news_.take(at.now))) continue;
    write(at, guest.hosting);
    guest.written_as = hostings_written_;
  }
}

void Author::note_acquaintances(Moment at, const Present& present) {
  if (!log_.is_chair(identity_.id())) return;
  if (full_round_at_ == kNever) full_round_at_ = at.now + kFullRoundEvery;
  const auto has_much_to_lose = [&](const PeerId& id) {
    return log_.find<Ticket>(id) || !log_.between({kTopic<Chat>, id}, {kTopic<Chat>, id, UINT64_MAX}).empty();
  };
  Acquaintance seen;
  for (const Member* member : present) {
    if (seen.listed.size() < Acquaintance::kMostListed &&
        (at.now >= full_round_at_ || has_much_to_lose(member->id)) && !log_.is_regular(member->id) &&
        acquaintances_.take(at.now))
      seen.listed.push_back(fingerprint_of(member->id));
  }
  if (at.now >= full_round_at_ && seen.listed.size() < Acquaintance::kMostListed)
    full_round_at_ = at.now + kFullRoundEvery;
  if (!seen.listed.empty()) write(at, std::move(seen));
}

void Author::take_organiser_key(Moment at, const Seed& key, bool insist) {
  organiser_key_ = key;
  const Identity organiser{key};
  write_as(organiser, at, 0, founding_of(key));
  // If it insists it is appointed afresh, though its log says that it is a chair: that log may be old.
  if (log_.latest_appointment(identity_.id()) && !insist) return;
  const Appointment appointment = appointment_of(log_, identity_.id());
  // Unless it insists, its stamp is the earliest that will do: a dismissal that it has yet to hear of wins.
  write_as(organiser, at,
           insist ? stamp_for(log_, organiser.id(), {appointment}, at.today).value_or(kFirstAppointment)
                  : kFirstAppointment,
           appointment);
}

}  // namespace tidemesh::meeting
