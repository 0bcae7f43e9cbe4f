#include "meeting/chair.h"

#include "base/algorithms.h"
#include "meeting/history/date_watch.h"
#include "meeting/past.h"

namespace tidemesh::meeting {
namespace {

using Verb = Action::Verb;

// From another holder of the organiser's key, or from a member who got them before this node crashed.
constexpr Duration kPagesComeWithin = 30s;
// A guest that has yet to hear of a lowering signs its hand again at each new host, with the next stamp.
constexpr Stamp kRoomForNewHosts = 32;
constexpr Stamp kMostCorrections = 3;

// Its date can count against a late badge, or places it in the record.
bool has_lasting_date(const Body& order) {
  return holds_any<Closing, Door, Certificate, Removal, Captioner, Question, VoteClosed>(order);
}

// Or it decides between two that have crossed.
bool has_telling_date(const Body& order) {
  return has_lasting_date(order) || holds_any<Title, Spotlight, Places, Rooms, Interpreter, Deadline>(order);
}

bool only_dates_the_record(const Entry* order) {
  return order != nullptr && order->as<Closing>() == nullptr && has_lasting_date(order->body);
}

}  // namespace

Stamp Chair::stamp_for(const Body& order, Date today) const {
  if (std::holds_alternative<Appointment>(order)) return kFirstAppointment;
  // A chair's visits are excused from its date on, so no slow clock may put that before an admission.
  if (const auto* again = std::get_if<Reappointment>(&order)) {
    for (const Entry* earlier : log_.orders().counting({kTopic<Certificate>, again->who}))
      today = std::max(today, std::min(log_.orders().date_of(*earlier), kLatestDate));
  }
  const auto* lowering = std::get_if<LowerHand>(&order);
  if (!lowering) return today;
  const Entry* earlier = log_.find({kTopic<LowerHand>, lowering->who});
  return std::max(log_.next_stamp(today) + kRoomForNewHosts, earlier ? earlier->stamp + 1 : 0);
}

EntryId Chair::sign(Instant now, const Identity& signer, Stamp stamp, Draft order) {
  const Entry* term = log_.orders().chairs().term_of(signer.id());
  if (order.basis && term) order.basis->term = term->id;
  const bool is_timed = has_telling_date(order.body);
  Entry entry = Entry::sign(signer, log_.key(), stamp, std::move(order.body), std::move(order.basis));
  const EntryId id = entry.id;
  publish_(now, std::move(entry));
  if (!log_.by_id(Section::orders).contains(id)) return 0;
  if (is_timed) given_at_.emplace(id, now);
  for (Roll& page : order.roll) {
    page.closing = id;
    sign(now, signer, stamp, {std::move(page), Basis{}});
  }
  for (Assignments& list : order.assignments) {
    list.rooms = id;
    sign(now, signer, stamp, {std::move(list), Basis{}});
  }
  return id;
}

bool Chair::give(Instant now, Date today, Draft order) {
  const Stamp stamp = stamp_for(order.body, today);
  return log_.is_chair(mesh_.self().id) && sign(now, mesh_.identity(), stamp, std::move(order)) != 0;
}

Result<std::optional<Seed>> Chair::give(Instant now, Situation situation, const Action& action) {
  const bool for_organiser = action.verb == Verb::appoint || action.verb == Verb::dismiss;
  if (for_organiser && !organiser_key_)
    return fail("only the organiser can do that, and this node has not its key");
  if (!for_organiser && !log_.is_chair(mesh_.self().id))
    return fail("only a chair can do that; ask the organiser");

  const Seed ticket = derive_key(seed_, fmt::format("tidemesh 1 ticket {} {} {}", situation.today, ++drawn_,
                                                    static_cast<uint32_t>(mesh_.self().run)));
  if (has_roll(action)) situation.next_ticket = Identity{ticket}.id();
  Result<std::vector<Draft>> orders = draft_orders(situation, action);
  if (!orders) return tl::unexpected{orders.error()};
  if (!orders_.take(now)) return fail("you are giving orders too fast; wait a moment");

  const Identity signer{for_organiser ? *organiser_key_ : seed_};
  const Stamp stamp = stamp_for(orders->front().body, situation.today);
  for (Draft& order : *orders) {
    if (sign(now, signer, stamp, std::move(order)) == 0) return why_not_taken(action.verb == Verb::admit);
  }
  return action.verb == Verb::new_link ? std::optional{ticket} : std::nullopt;
}

tl::unexpected<Error> Chair::why_not_taken(bool is_admission) {
  if (is_admission)
    return fail("this meeting has had all of its {} admissions; open the door, or start a new meeting",
                Ledger::kMostCertificates);
  return fail("the meeting takes no more orders from this chair; have another give that one");
}

std::vector<Entry> Chair::leave_unsigned(const PeerId& chair, Date today, std::vector<Draft> orders) const {
  const Stamp stamp = stamp_for(orders.front().body, today);
  std::vector<Entry> entries;
  const auto add = [&](Body body, Basis basis) {
    basis.term = log_.orders().chairs().term_of(chair)->id;
    return entries.emplace_back(Entry::compose(chair, log_.key(), stamp, std::move(body), std::move(basis)))
        .id;
  };
  for (Draft& order : orders) {
    const EntryId id = add(std::move(order.body), order.basis.value_or(Basis{}));
    for (Roll& page : order.roll) {
      page.closing = id;
      add(std::move(page), {});
    }
    for (Assignments& list : order.assignments) {
      list.rooms = id;
      add(std::move(list), {});
    }
  }
  return entries;
}

void Chair::take_organiser_key(Instant now, Date today, const Seed& key, bool insist) {
  organiser_key_ = key;
  const PeerId& self = mesh_.self().id;
  sign(now, Identity{key}, 0, {founding_of(key)});
  if (!log_.orders().chairs().has_chaired(self))
    sign(now, Identity{key}, kFirstAppointment, {Appointment{self}});
  if (insist) insisted_at_ = today;
  follow_orders(now, today);
}

// Its log may have lacked a dismissal when its user imported the key. One that is dated later was meant.
void Chair::follow_orders(Instant now, Date today) {
  const PeerId& self = mesh_.self().id;
  if (!insisted_at_ || !organiser_key_ || log_.is_chair(self)) return;
  const bool has_just_insisted = *insisted_at_ == today;
  for (const Entry* word : log_.orders().chairs().entries_about(self)) {
    if (!has_just_insisted && word->as<Dismissal>() && word->stamp > *insisted_at_)
      return insisted_at_.reset();
  }
  Body appointment = appointment_of(log_, self);
  if (auto* again = std::get_if<Reappointment>(&appointment)) {
    std::erase_if(again->refused,
                  [&](EntryId name) { return log_.orders().find(name)->stamp >= *insisted_at_; });
  }
  const Stamp stamp = stamp_for(appointment, today);
  sign(now, Identity{*organiser_key_}, stamp, {std::move(appointment)});
}

void Chair::merge_appointments(Instant now, Date today) {
  const Chairs& chairs = log_.orders().chairs();
  for (const PeerId& id : organiser_key_ ? chairs.all() : std::vector<PeerId>{}) {
    if (!chairs.is_owed_appointment(id) || log_.is_removed(id)) continue;
    Reappointment merged{{}, id, chairs.to_follow(id, Reappointment::kMostFollowed), chairs.after_old(id)};
    for (const Entry* each : chairs.unanswered_appointments(id)) {
      std::ranges::copy(each->as<Reappointment>()->refused, std::back_inserter(merged.refused));
      merged.refuses_all |= each->as<Reappointment>()->refuses_all;
    }
    sort_unique(merged.refused);
    merged.refuses_all |= merged.refused.size() > Reappointment::kMostRefused;
    if (merged.refuses_all) merged.refused.clear();
    sign(now, Identity{*organiser_key_}, today, {std::move(merged)});
  }
}

std::vector<PeerId> Chair::take_half_dismissed(Instant now) {
  std::vector<PeerId> due;
  std::map<PeerId, Instant> earlier = std::exchange(half_dismissed_since_, {});
  for (const PeerId& id : organiser_key_ ? log_.orders().chairs().all() : std::vector<PeerId>{}) {
    if (log_.is_chair(id) || !log_.orders().chairs().is_half_dismissed(id)) continue;
    const Instant since = half_dismissed_since_[id] = earlier.try_emplace(id, now).first->second;
    if (now >= since + kPagesComeWithin) due.push_back(id);
  }
  return due;
}

void Chair::finish_dismissal(Instant now, const Situation& situation, const PeerId& chair) {
  std::vector<Draft> pages = missing_pages_of(situation, chair);
  // One of an old log has no number to go on with.
  if (pages.empty()) std::ignore = give(now, situation, {Verb::dismiss, chair.to_string()});
  const std::vector<const Entry*> words = log_.orders().chairs().entries_about(chair);
  for (Draft& page : pages) {
    const auto is_of_it = [number = std::get<Dismissal>(page.body).number](const Entry* word) {
      return word->as<Dismissal>() && word->as<Dismissal>()->number == number;
    };
    const Stamp stamp = (*std::ranges::find_if(words, is_of_it))->stamp;
    sign(now, Identity{*organiser_key_}, stamp, std::move(page));
  }
}

void Chair::redate(Instant now, Date today, Instant stopwatch_since, const RecordsSince& records_since) {
  const Ledger& orders = log_.orders();
  if (given_at_.empty() || !log_.is_chair(mesh_.self().id)) return;
  const std::vector<const Entry*> closings = closings_in_effect(orders);
  std::erase_if(given_at_, [&](const auto& each) {
    const Entry* order = orders.find(each.first);
    if (only_dates_the_record(order)) return each.second + Correction::kReachesBack < now;
    return !order || (orders.is_replaced(order->subject(), *order) && !contains(closings, order));
  });
  for (const auto& [name, given_at] : std::map{given_at_}) {
    const Entry& order = *orders.find(name);
    if (only_dates_the_record(&order) && given_at < stopwatch_since) continue;
    const Date date = today - std::min(today, static_cast<Date>((now - given_at) / 1ms));
    const Date shown = orders.date_of(order);
    const Stamp count = orders.redating_of(order) ? orders.redating_of(order)->stamp : 0;
    if (apart(date, shown) <= kDatesDifferBy || count >= kMostCorrections ||
        (!has_lasting_date(order.body) && !orders.are_crossed(order.subject())))
      continue;
    // An earlier call may have been dated ahead too. The order still follows its records.
    std::vector<Date> passed;
    for (const auto& [owner, written] : records_since(today + kDatesDifferBy)) {
      if (today + kDatesDifferBy <= written && written < order.stamp) passed.push_back(written);
    }
    sign(now, mesh_.identity(), count + 1, {Redating{{}, name, date}, Basis{.names = spans_over(passed)}});
  }
}

void Chair::note_leap() {
  std::erase_if(given_at_,
                [&](const auto& each) { return !only_dates_the_record(log_.orders().find(each.first)); });
}

}  // namespace tidemesh::meeting
