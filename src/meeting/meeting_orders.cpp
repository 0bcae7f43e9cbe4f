// The part of Meeting that gives orders, and decides whom to serve by them.

#include "base/algorithms.h"
#include "meeting/attendance_sheet.h"
#include "meeting/meeting.h"
#include "meeting/warnings.h"

namespace tidemesh::meeting {
namespace {

using Verb = Action::Verb;

// The roll of the largest call takes a thin line about that long, and a badge goes round in the second.
constexpr Duration kRollComesWithin = 10s;
constexpr Duration kBadgeComesWithin = 1500ms;
// A link that has been silent for longer may have been cut.
constexpr Duration kHeardWithin = 2s;
constexpr Date kSlowestClock = 366 * kDay;

// Whom it is about depends on who is there.
bool goes_by_the_list(const Action& action) {
  if (action.verb == Verb::open_rooms) return action.division <= Action::Division::region;
  return action.who.empty() ? action.verb == Verb::admit && action.all : !PeerId::parse(action.who);
}

// Somebody is listed whom a door's roll would leave off, though it may only be that its badge has yet to
// come.
bool lacks_badges(const Log& log, const Mesh& mesh, Date today) {
  const auto is_recent = [&](const BadgeBook::Badge& badge) {
    return badge.given && badge.date() + kDay / 2 > today;
  };
  return std::ranges::any_of(mesh.members(), [&](Peer peer) {
    return !contains(mesh.linked(), peer) &&
           std::ranges::none_of(log.badges().badges_of(veil_of(log.key(), mesh.member(peer).id)), is_recent);
  });
}

}  // namespace

Chair::Publish Meeting::publisher() {
  return [this](Instant now, Entry entry) {
    order_custody_.note(entry);
    replicator_.publish(now, std::move(entry));
  };
}

Date Meeting::members_date() const { return std::min(author_.common_date().from(log_, today_), kLatestDate); }

Doorkeeper::Moment Meeting::door_moment(Instant now) {
  moment(now);
  return {now, members_date(), may(now, Deed::sign), replicator_.freshness().is_abreast(), today_};
}

// Nobody is taken to be in by a certificate that it takes for expired itself. But a chair's date is what the
// certificates were reckoned from.
Standing Meeting::standing(const PeerId& id) const {
  if (countersigner_.awaits_witness(id)) return Standing::removed;
  const Date its_own = log_.is_chair(mesh_.self().id) ? 0 : author_.common_date().date_of_holder(log_, id);
  return standing_by(id, std::max(its_own, certificate_date()));
}

Standing Meeting::standing_by(const PeerId& id, Date today) const {
  const Admission admission = admission_of(log_, id, today);
  const bool was_served = grace_.served.contains(id);
  // A node that is catching up serves nobody, and has to fetch the roll from somebody.
  const bool awaits_roll =
      admission.doubt == Doubt::roll_missing &&
      (grace_.is_catching_up || (was_served && (grace_.for_roll || admission.awaits_page)));
  const bool awaits_badge = admission.may_have_just_come && grace_.for_badge && was_served;
  return awaits_roll || awaits_badge ? Standing::admitted : admission.standing;
}

void Meeting::review_grace(Instant now) {
  std::vector<EntryId> closings;
  for (const Subject& subject : {kDoor, kLink}) {
    for (const Entry* order : log_.orders().live(subject)) {
      if (order->as<Closing>()) closings.push_back(order->name());
    }
  }
  if (std::ranges::any_of(closings, [&](EntryId name) { return !contains(grace_.closings, name); })) {
    grace_.served.clear();
    grace_.since = now;
    if (mesh_.is_serving() || (is_admitted() && replicator_.freshness().is_lately_back(now))) {
      grace_.served.insert(mesh_.self().id);
      for (const PeerId& guest : doorkeeper_.served() | std::views::keys) {
        if (!mesh_.find(guest)) grace_.served.insert(guest);
      }
    }
    if (mesh_.is_serving()) {
      for (const Peer peer : mesh_.members()) grace_.served.insert(mesh_.member(peer).id);
      for (const Member& guest : mesh_.guests()) grace_.served.insert(guest.id);
    }
  }
  grace_.closings = std::move(closings);
  grace_.for_roll = now < grace_.since + kRollComesWithin;
  grace_.for_badge = now < grace_.since + kBadgeComesWithin;
  grace_.is_catching_up = !catch_up_.done();
}

void Meeting::tend_door(Instant now) {
  if (owes_goodbye_ && may(now, Deed::sign)) {
    owes_goodbye_ = false;
    end_users_stay(now);
  }
  std::map<PeerId, Stay> guests;
  for (const Hosting* guest : visits_.guests().here()) {
    if (standing(guest->pass.who) == Standing::admitted) guests.emplace(guest->pass.who, guest->pass.since);
  }
  doorkeeper_.set_guests(std::move(guests));
  const Doorkeeper::Moment at = door_moment(now);
  doorkeeper_.look(at);
  if (const std::optional<Peer> issuer = doorkeeper_.take_issuer_to_ask(at)) replicator_.ask(now, *issuer);
  const bool grace_ends = (grace_.for_roll && now >= grace_.since + kRollComesWithin) ||
                          (grace_.for_badge && now >= grace_.since + kBadgeComesWithin);
  // Any badge can put a node that is locked out in doubt.
  if (grace_ends || admission_stale_ || (!is_admitted() && log_.hash(Section::badges) != badges_followed_))
    review_admission(now);
  const std::vector<PeerId> unmet = replicator_.freshness().unmet_claims(now);
  changes_ += std::exchange(shown_unmet_, unmet) != unmet;
}

void Meeting::review_removals(Instant now) {
  for (const EntryId name : replicator_.take_removals()) countersigner_.note(name);
  if (countersigner_.review(now, today_, may(now, Deed::witness))) review_admission(now);
}

void Meeting::review_orders(Instant now) {
  const Freshness& freshness = replicator_.freshness();
  const bool is_in_touch = may(now, Deed::sign) && freshness.is_in_touch();
  amender_.review(now, members_date(), is_in_touch && freshness.is_abreast());
  if (!is_in_touch) return;
  if (author_.common_date().is_borne_out(log_, today_))
    chair_.redate(now, members_date(), visits_.stopwatch_since(history_moment(now)),
                  std::bind_front(&Meeting::records_since, this));
  chair_.merge_appointments(now, members_date());
  for (const PeerId& chair : chair_.take_half_dismissed(now))
    chair_.finish_dismissal(now, situation_for(now, {Verb::dismiss, chair.to_string()}), chair);
}

// Only other nodes bring any: a guest keeps nothing. But a disk that shows nobody at all may be an old one.
bool Meeting::may_lack_news() const {
  if (replicator_.freshness().is_in_touch()) return false;
  const Attendance& attendance = history_.attendance();
  return attendance.hosts_of_batches().empty() ||
         attendance.has_had_other_nodes(mesh_.self().id,
                                        [&](const PeerId& id) { return standing(id) != Standing::removed; });
}

Result<> Meeting::check_can_order(Instant now, const PeerId& chair, const Action& action) const {
  if (footing(now).is_leaving) return check(now, Deed::order);
  const Freshness& freshness = replicator_.freshness();
  const bool chairs = log_.is_chair(chair);
  const bool closes_door = action.verb == Verb::door && action.door != DoorMode::open;
  const bool is_new_link = action.verb == Verb::new_link;
  // A roll that is drawn up too soon leaves off those whose badges have yet to come. The door is urgent, so
  // it does not wait for long.
  const bool is_back = catch_up_.is_newcomer(now) || freshness.is_lately_back(now);
  const bool is_learning =
      !freshness.is_abreast() && !mesh_.linked().empty() &&
      (is_new_link || (closes_door && is_back && lacks_badges(log_, mesh_, members_date())));
  if (chairs && is_learning && !action.at_once) {
    return fail(
        "{}; try again in a moment{}", kStillLearning,
        is_new_link ? ", or use `tidemesh chair new-link --now` and admit any who then have to wait" : "");
  }
  // Whoever lets a trickle of orders through, and never all, must not be safe for that reason. Nor for coming
  // back under new keys. But the door's roll may then admit somebody whom the rest shut out.
  const bool ends_the_wait = action.verb == Verb::remove || action.verb == Verb::dismiss
                                 ? catch_up_.is_held_up(now)
                                 : closes_door && action.at_once && catch_up_.is_stuck(now);
  const bool admits_host = chairs && action.verb == Verb::admit;
  Result<> allowed = check(now, ends_the_wait ? Deed::end_wait
                                : admits_host ? Deed::admit_host
                                              : Deed::order);
  // Either would undo what was ordered, or strand those who came, while this node was away.
  if ((action.verb == Verb::dismiss || is_new_link) && !action.at_once && (chairs || organiser_key()) &&
      allowed && may_lack_news()) {
    return fail(
        "this node has not heard what happened while it was away; try again once another member has come, or "
        "use {}",
        is_new_link
            ? "`tidemesh chair new-link --now`, after which some who first came meanwhile may have to be "
              "admitted"
            : "`tidemesh chair dismiss WHO --now`, which undoes that chair's orders of that time, but for "
              "removals");
  }
  if (chairs && !allowed && catch_up_.is_held_up(now) && !freshness.claimants().empty()) {
    return fail(
        "this node is still catching up, and has long waited for orders from {}; if they never come, remove "
        "that member or dismiss that chair, and use `tidemesh chair door locked --now` if it returns",
        freshness.claimants().front().to_string());
  }
  if (goes_by_the_list(action) && is_counting_heads() && (chairs || organiser_key()))
    return fail("{}; try again in a moment, or give a whole id", kStillCounting);
  return allowed;
}

Company Meeting::company(Instant now) const {
  const Date today = members_date();
  Company company{
      .served = doorkeeper_.served(),
      .seated = quiet_.seated_since(today - std::min<Date>(today, 2 * kGuestsAreBadgedWithin / 1ms))};
  for (const Member* person : present()) {
    if (person == &mesh_.self()) continue;
    company.listed.push_back(person->id);
    if (!mesh_.find(person->id)) company.guests.push_back(person->id);
  }
  for (const Member& guest : guests_.outside) company.guests.push_back(guest.id);
  for (const Peer peer : mesh_.linked()) {
    if (now < mesh_.link(peer).confirmed_at + kHeardWithin &&
        replicator_.freshness().has_same_badges(peer, now))
      company.heard.push_back(mesh_.member(peer).id);
  }
  return company;
}

Situation Meeting::situation_for(Instant now, const Action& action) {
  moment(now);
  if (has_roll(action)) {
    tend_door(now);
    doorkeeper_.flush(door_moment(now));
  }
  Situation situation{log_, present(), roster_.outside(), members_date()};
  if (footing(now).has_lapsed) situation.outside.push_back(&mesh_.self());
  // Members who lie about the date can only make a certificate last longer, and not for ever.
  situation.certified_from = std::clamp(situation.today, today_, today_ + kSlowestClock);
  if (names_records(action))
    situation.records = records_since(situation.today - std::min(situation.today, kDatesDifferBy));
  situation.node_of = std::bind_front(&Meeting::node_of, this);
  situation.ballots = &history_.ballots();
  situation.count = [this, now](const Poll& poll) {
    return teller_.count_for_close(history_moment(now), poll, AttendanceSheet{*this}.claimed_by_voters(poll));
  };
  std::erase(situation.present, &mesh_.self());
  situation.present.insert(situation.present.begin(), &mesh_.self());
  if (has_roll(action)) situation.company = company(now);
  const std::optional<PeerId> id = PeerId::parse(action.who);
  if (!action.who.empty() && !(id && roster_.find(*id))) {
    for (Attendee& row : AttendanceSheet{*this}.last_visits())
      situation.visitors.push_back({row.id, std::move(row.name)});
    for (const PeerId& node : history_.ballots().nodes()) situation.relays.push_back({node});
    for (const Member* node : roster_.relays()) situation.relays.push_back({node->id, node->name});
  }
  return situation;
}

Result<> Meeting::give_order(Instant now, const Action& action) {
  Freshness& freshness = replicator_.freshness();
  const std::vector<PeerId> claimants = freshness.claimants();
  const auto waits_for_a_chair = [&] { return claimants.size() == 1 && log_.is_chair(claimants.front()); };
  const bool waited_for_a_chair = waits_for_a_chair();
  return chair_.give(now, situation_for(now, action), action).map([&](const std::optional<Seed>& ticket) {
    if (ticket) author_.take_ticket(*ticket);
    const bool insists = action.verb == Verb::door || (waited_for_a_chair && !waits_for_a_chair());
    if (action.at_once && insists) freshness.waive_claims();
  });
}

std::vector<std::string> Meeting::void_orders() const {
  return meeting::void_orders(log_, mesh_.self().id, today_);
}

void Meeting::add_orders_to(View& view, const Member* guest) const {
  const PeerId& viewer = (guest ? *guest : mesh_.self()).id;
  if (view.standing == Standing::waiting) view.doubt = admission_of(log_, viewer, certificate_date()).doubt;
  if (log_.is_chair(viewer)) {
    view.unsure_orders = crossed_orders(log_);
    view.lost_removals = lost_removals(log_);
    view.witnessed_removals = witnessed_removals(log_);
  }
  if (const Entry* order = unmuting_of(log_, viewer)) view.unmuting = order->id;
  if (const Entry* order = unbarring_of(log_, viewer)) view.unbarring = order->id;
  view.stops = stops_of(log_, viewer);
  if (guest) {
    if (log_.is_chair(viewer)) view.void_orders = meeting::void_orders(log_, viewer, today_);
    view.ticket = current_ticket(log_);
    view.closings = closings_cleared(log_, viewer, certificate_date());
    return;
  }
  view.void_orders = void_orders();
  view.may_lack_orders_of = shown_unmet_;
  view.organiser = organiser_key().has_value();
  view.date_is_unconfirmed = !log_.all<Certificate>().empty() && !log_.is_chair(viewer) &&
                             author_.common_date().is_in_doubt(log_, today_);
}

}  // namespace tidemesh::meeting
