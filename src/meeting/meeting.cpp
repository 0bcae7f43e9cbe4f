#include "meeting/meeting.h"

#include <ranges>

#include "base/algorithms.h"
#include "base/overloaded.h"
#include "meeting/clashes.h"
#include "meeting/lost_removals.h"

namespace tidemesh::meeting {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kTickWhileCatchingUp = 10ms;  // media waits for this
// They hear of a dismissal as this node does, and their signatures then have to come back, perhaps by a
// retry.
constexpr Duration kWitnessesSignWithin = 2s;
constexpr Duration kExpiryCheckEvery = 5s;
constexpr Duration kRollCallEvery = 3s;
// On some systems only the wall clock runs while the machine sleeps.
constexpr Date kShortestSleep = 2000;

Result<> check_standing(Standing standing) {
  switch (standing) {
    case Standing::admitted:
      return {};
    case Standing::catching_up:
      return fail("this node is still catching up with the meeting; try again in a moment");
    case Standing::waiting:
      return fail("you are in the waiting room; a chair must admit you first");
    case Standing::locked_out:
      return fail("the meeting is locked; ask a chair to admit you");
    case Standing::removed:
      break;
  }
  return fail("a chair has removed you from this meeting");
}

// Whom it is about depends on who is there.
bool goes_by_the_list(const Action& action) {
  return action.who.empty() ? action.verb == Action::Verb::admit && action.all : !PeerId::parse(action.who);
}

Mark end_of_rush(Section section) {
  return section == Section::chat ? Mark::chat_rush_ended : Mark::visits_rush_ended;
}

}  // namespace

Meeting::Meeting(const Seed& identity, const Invitation& invitation, Config config, Mesh& mesh,
                 Counters& counters, Instant now)
    : secret_(invitation.secret),
      mesh_(mesh),
      counters_(counters),
      log_(invitation.secret, [this](const Entry& entry) { return is_there(entry); }),
      outbox_(log_, mesh, counters, now),
      catch_up_(invitation.doors.empty() && config.saved.empty() &&
                    (invitation.names.empty() || config.organiser_key),
                now),
      replicator_(log_, mesh, outbox_, catch_up_, counters, now),
      custody_(log_, mesh, outbox_),
      order_custody_(log_, mesh, outbox_),
      witness_(log_, mesh, now),
      author_(identity, invitation.ticket, std::move(config.earlier_tickets), log_, mesh, replicator_,
              witness_),
      date_set_at_(now),
      date_set_(config.date),
      today_(config.date),
      tick_at_(now),
      expiry_(kExpiryCheckEvery, now),
      roll_call_(kRollCallEvery, now) {
  std::vector<Entry> voided;
  custody_.restore(load_records(config.saved, log_, &saved_rolls_, &voided));
  author_.void_orders().recall(today_, voided);
  author_.ghosts().restore(now, saved_rolls_);
  taken_at_ = log_.version();
  note_accepted_removals();
  if (config.organiser_key && is_behind(secret_, *config.organiser_key))
    author_.take_organiser_key(moment(now), *config.organiser_key, false);
  if (log_.all<Sighting>().empty()) author_.note_older_visitors(older_visitors(config.saved, log_.key()));
  title_to_give_ = std::move(config.title);
  review_admission(now);
  give_title(now);
  follow_log(now);
}

void Meeting::give_title(Instant now) {
  if (title_to_give_.empty() || standing(now) == Standing::catching_up) return;
  const std::string title = std::exchange(title_to_give_, {});
  if (!log_.find<Title>())
    author_.give_orders(moment(now), present(), {}, {.verb = Action::Verb::title, .text = title});
}

Author::Moment Meeting::moment(Instant now) {
  today_ = date_set_ + static_cast<Date>((now - date_set_at_) / 1ms);
  return {now, today_};
}

void Meeting::set_date(Instant now, Date date) {
  const Date expected = moment(now).today;
  if (date + kShortestSleep < expected) author_.common_date().note_set_back(expected - date);
  if (date > expected + kShortestSleep) {
    author_.common_date().forget_readings();
    replicator_.freshness().wake(now);
  }
  date_set_at_ = now;
  today_ = date_set_ = date;
  log_.set_common_lead(author_.common_date().lead_for_stamps(log_, date));
  review_certificate_date();
}

void Meeting::notice_sleep(Instant now, Date date) {
  if (date > moment(now).today + kShortestSleep) set_date(now, date);
}

void Meeting::review_certificate_date() {
  certificate_lead_ = author_.common_date().for_certificates(log_, today_) - today_;
}

// Nobody is taken to be in by a certificate that it takes for expired itself. But a chair's date is what the
// certificates were reckoned from.
bool Meeting::awaits_witness(const PeerId& id) const {
  const auto found = awaiting_witness_.find(id);
  if (found == awaiting_witness_.end() || log_.is_chair(id)) return false;
  const Entry* in_force = log_.find({kTopic<Certificate>, id});
  return !in_force || in_force->stamp < found->second.stamp;
}

Standing Meeting::standing(const PeerId& id) const {
  const bool given_up = author_.common_date().has_given_up(log_, id) && !log_.is_chair(mesh_.self().id);
  if (awaits_witness(id)) return Standing::removed;
  return standing_of(log_, id, given_up ? kLatestDate : certificate_date());
}

void Meeting::note_date(Instant now, Peer from, const Summary& summary) {
  // An old letter would make it take its own clock to be ahead, and date its orders before the pause.
  if (replicator_.freshness().may_have_waited(now, summary)) return;
  const Date theirs = summary.date;
  const PeerId& id = mesh_.member(from).id;
  CommonDate& dates = author_.common_date();
  const Date own = moment(now).today;
  if (!mesh_.is_outsider(from) || dates.is_in_by_a_chairs_date(log_, id, theirs, own))
    dates.note(log_, id, theirs, own);
  author_.ghosts().note_date(now, own, id, theirs);
  const bool is_news = dates.note_holder(log_, id, theirs);
  if (is_news && (standing(id) == Standing::admitted) == mesh_.is_outsider(from)) review_admission(now);
}

Present Meeting::present() const {
  Present members{&mesh_.self()};
  for (const Peer peer : mesh_.members()) members.push_back(&mesh_.member(peer));
  for (const Member& guest : mesh_.guests()) members.push_back(&guest);
  return members;
}

Present Meeting::outside() const {
  Present members;
  for (const Peer peer : mesh_.outsiders()) members.push_back(&mesh_.member(peer));
  for (const Member& guest : guests_.outside) members.push_back(&guest);
  return members;
}

// Only other nodes bring any: a guest keeps nothing. But a disk that shows nobody at all may be an old one.
bool Meeting::may_lack_news() const {
  if (replicator_.freshness().is_in_touch()) return false;
  std::set<PeerId> guests;
  for (const Entry& hosting : log_.all<Hosting>()) {
    if (hosting.author == mesh_.self().id) guests.insert(hosting.as<Hosting>()->pass.who);
  }
  if (guests.empty()) return true;
  return std::ranges::any_of(log_.all<Visit>(), [&](const Entry& visit) {
    return visit.author != mesh_.self().id && !guests.contains(visit.author) &&
           standing(visit.author) != Standing::removed;
  });
}

bool Meeting::is_there(const Entry& entry) const {
  return mesh_.participant(entry.author) ||
         (entry.as<Ticket>() && contains(outside(), entry.author, &Member::id));
}

void Meeting::notice_absence(Instant now) {
  replicator_.freshness().notice_absence(now);
  if (serves_members() == mesh_.is_serving() && standing(now) == shown_standing_) return;
  tick_at_ = now;
  review_serving(now);
}

void Meeting::handle_letters(Instant now) {
  notice_absence(now);
  while (const std::optional<Mesh::Letter> letter = mesh_.poll_letter()) {
    const Peer from = letter->from;
    for (Reader in{letter->bytes}; !in.empty();) {
      std::optional<Message> message = decode(in);
      if (message) order_custody_.overhear(now, from, *message);
      if (const Summary* summary = message ? summary_in(*message) : nullptr) note_date(now, from, *summary);
      if (!message) {
        ++counters_.bad_messages;
      } else if (const auto* ask = std::get_if<AskReceipts>(&*message)) {
        if (!mesh_.is_outsider(from)) custody_.handle(from, *ask);
      } else if (const auto* receipts = std::get_if<Receipts>(&*message)) {
        if (!mesh_.is_outsider(from)) custody_.handle(from, *receipts);
      } else if (const auto* passed = std::get_if<PassedOn>(&*message)) {
        if (!mesh_.is_outsider(from)) custody_.handle(now, from, *passed);
      } else {
        replicator_.handle(now, moment(now).today, from, std::move(*message));
      }
    }
    follow_log(now);
  }
}

void Meeting::handle(Instant now, const MeshEvent& event) {
  ++changes_;
  cameras_stale_ = true;
  custody_.note(event);
  order_custody_.note(event);
  if (event.kind != MeshEvent::Kind::gone) return replicator_.welcome(event.peer);
  outbox_.forget(event.peer);
  replicator_.forget(event.peer);
  if (mesh_.is_outsider(event.peer)) replicator_.turn_away(now, event.peer);
  if (event.missed_for > Duration{}) author_.note_giving_up(now);
  witness_.look_around(now);
  if (standing(now) == Standing::admitted)
    witness_.see_go(now, moment(now).today, event.missed_for, mesh_.member(event.peer));
  record_departures(now);
}

void Meeting::record_departures(Instant now) {
  while (const std::optional<Departure> departure = witness_.poll(now))
    author_.witness(moment(now), *departure);
}

void Meeting::handle_timeout(Instant now) {
  if (now >= tick_at_) {
    tick_at_ = now + (catch_up_.done() || mesh_.linked().empty() || own_standing_ != Standing::admitted
                          ? kTick
                          : kTickWhileCatchingUp);
    const Author::Moment at = moment(now);
    log_.set_common_lead(author_.common_date().lead_for_stamps(log_, at.today));
    replicator_.tick(now, at.today, own_standing_ == Standing::admitted);
    custody_.tick(now);
    order_custody_.tick(now);
    if (author_.void_orders().awaits_a_date(now)) ask_chairs_for_dates(now);
    give_title(now);
    author_.note_absence(at, !is_admitted());
    // A guest who finds nobody has not attended.
    author_.restate(
        at, standing(now) == Standing::admitted && (catch_up_.done() || log_.is_chair(mesh_.self().id)));
    if (standing(now) == Standing::admitted) author_.keep_lookout(at);
    if (own_standing_ == Standing::admitted && catch_up_.done()) author_.correct_rolls(at);
    if (standing(now) == Standing::admitted) author_.keep_tally(at, catch_up_.done());
    if (can_witness(now)) note_accepted_removals();
    if (std::erase_if(awaiting_witness_, [&](const auto& each) { return now >= each.second.until; }) > 0)
      review_admission(now);
    if (expiry_.due(now) && !log_.all<Certificate>().empty()) review_admission(now);
    witness_.look_around(now);
    record_departures(now);
    if (roll_call_.due(now)) {
      if (standing(now) == Standing::admitted) {
        author_.note_acquaintances(at, present());
        author_.deny_departure(at);
        if (replicator_.freshness().is_in_touch()) author_.finish_dismissals(at, present());
        if (catch_up_.done()) author_.settle_clashes(at);
      }
      log_.tidy();
    }
    if (cameras_stale_) review_guests(now);
    if (cameras_stale_) review_cameras();
  }
  follow_log(now);
}

// Acts on whatever has been added.
void Meeting::follow_log(Instant now) {
  keep_removals(now);
  parting().follow_log(now);
  if (catch_up_.done()) author_.note_caught_up(moment(now));
  const bool ordered = std::exchange(orders_followed_, log_.hash(Section::orders)) != orders_followed_;
  const bool signalled = std::exchange(signals_followed_, log_.hash(Section::signals)) != signals_followed_;
  // By an old log, a link that its user has just been given would pass for one that is not in force.
  if (catch_up_.done() || own_standing_ != Standing::admitted || author_.came_by_older_link())
    author_.follow_link();
  if (ordered || (signalled && !log_.all<NewLink>().empty())) review_admission(now);
  if (signalled) review_guests(now);
  cameras_stale_ |= signalled;
  if (ordered) review_cameras();
  // A guest stamps its hand as its host says, and it must come after the last lowering.
  if (ordered) {
    for (const Entry& order : log_.all<LowerHand>()) log_.follow_clock(order.stamp + 1, today_);
  }
  floor_changed_ |= ordered;
  review_serving(now);
  outbox_.flush(now);
}

// A node that has only just come, or woken, may have been handed one by a chair who was dismissed long ago.
bool Meeting::can_witness(Instant now) const { return catch_up_.done() && catch_up_.has_searched(now); }

void Meeting::note_accepted_removals() {
  if (std::exchange(removals_noted_, log_.hash(Section::orders)) == removals_noted_) return;
  accepted_removals_.clear();
  for (const Entry& order : log_.all<Certificate>()) {
    if (order.as<Removal>()) accepted_removals_.insert(order.id);
  }
  for (const Entry* order : log_.overruled()) {
    if (order->as<Removal>()) accepted_removals_.insert(order->id);
  }
}

// In a large meeting it need not be linked to any. And a date that waited in a queue makes this clock look
// fast.
void Meeting::ask_chairs_for_dates(Instant now) {
  for (const Entry& appointment : log_.all<Appointment>()) {
    const PeerId& chair = appointment.as<Appointment>()->who;
    if (chair == mesh_.self().id || !log_.is_chair(chair)) continue;
    if (const std::optional<Peer> peer = mesh_.find(chair)) replicator_.ask(now, *peer);
  }
}

void Meeting::keep_removals(Instant now) {
  std::vector<Entry> voided = replicator_.take_voided();
  author_.keep_own_orders(moment(now), voided);
  for (Entry& order : voided) {
    if (!order.as<Removal>() || !(can_witness(now) || accepted_removals_.contains(order.id))) continue;
    const auto [who, stamp] = std::pair{order.as<Removal>()->who, order.stamp};
    author_.keep_removal(moment(now), std::move(order));
    if (!log_.is_removed(who) && who != mesh_.self().id)
      awaiting_witness_.insert_or_assign(who, Unwitnessed{stamp, now + kWitnessesSignWithin});
  }
}

// A payload can pass on a link that is not up yet, and so before the node has noticed that it is back.
bool Meeting::serves_members() const {
  return own_standing_ == Standing::admitted && catch_up_.done() && !replicator_.freshness().is_cut_off();
}

void Meeting::review_serving(Instant now) {
  mesh_.set_serving(serves_members());
  const bool changed = std::exchange(shown_standing_, standing(now)) != shown_standing_;
  floor_changed_ |= changed;
  changes_ += changed;
  const std::array complete{is_complete(Section::chat, now), is_complete(Section::visits, now)};
  const Freshness& freshness = replicator_.freshness();
  const std::array rushes{freshness.is_in_a_rush(Section::chat, now),
                          freshness.is_in_a_rush(Section::visits, now)};
  for (const Section section : {Section::chat, Section::visits}) {
    const size_t place = section == Section::visits;
    mark_is_due_ |= complete[place] && !rushes[place] && (in_a_rush_[place] || !shown_complete_[place]) &&
                    log_.coverage(section).rushed() > Coverage::kLeastRush;
    mark_is_due_ |= complete[place] && !shown_complete_[place] && owes_mark_[place];
  }
  changes_ += std::exchange(shown_complete_, complete) != complete;
  changes_ += std::exchange(shown_counting_, is_counting_heads()) != is_counting_heads();
  in_a_rush_ = rushes;
}

void Meeting::review_admission(Instant now) {
  review_certificate_date();
  const Standing standing = standing_of(log_, mesh_.self().id, certificate_date());
  floor_changed_ |= std::exchange(own_standing_, standing) != standing;
  replicator_.freshness().follow_admission(now, is_admitted());
  mesh_.set_admission(now, [this](const PeerId& id) { return this->standing(id) == Standing::admitted; });
  review_guests(now);
  ++changes_;
}

void Meeting::review_guests(Instant now) {
  if (log_.all<Hosting>().empty() && guests_.latest.empty()) return;
  guests_ = list_guests(log_, mesh_, certificate_date(), guests_);
  const auto runs = guests_.holders | std::views::keys;
  mesh_.reserve_runs(now, {runs.begin(), runs.end()}, {guests_.owned.begin(), guests_.owned.end()});
  if (std::ranges::equal(guests_.admitted, mesh_.guests(), is_same_guest)) return;
  witness_.look_around(now);
  witness_.see_guests_go(now, moment(now).today, guests_.admitted);
  mesh_.set_guests(guests_.admitted);
  record_departures(now);
  floor_changed_ = cameras_stale_ = true;
  ++changes_;
}

void Meeting::host(Instant now, const Hosting& guest) {
  author_.host(moment(now), guest);
  follow_log(now);
  review_cameras();
}

Result<> Meeting::submit(Instant now, Entry entry) {
  if (entry.section() == Section::orders || entry.as<Departure>() || entry.as<Hosting>() ||
      entry.as<Sighting>() || entry.as<Acquaintance>() || entry.as<Tally>() || entry.as<Dating>() ||
      entry.as<LostRemoval>())
    return fail("a guest cannot say that; to chair, install Tidemesh");
  if (!entry.is_authentic(log_.key())) return fail("that is not signed by its author");
  if (const Result<> admitted = check_standing(standing(entry.author)); !admitted && !entry.as<Ticket>())
    return admitted;
  const auto [id, is_chat] = std::pair{entry.id, entry.as<Chat>() != nullptr};
  if (const Result<> caught_up = check_caught_up(now); !caught_up && is_chat) return caught_up;
  replicator_.publish(now, moment(now).today, std::move(entry));
  if (is_chat && !log_.by_id(Section::chat).contains(id))
    return fail("the chat does not take that message; check this machine's clock");
  if (is_chat) custody_.add(now, id);
  follow_log(now);
  review_cameras();
  return {};
}

bool Meeting::is_outdated(const Pass& pass) const {
  const auto latest = guests_.latest.find(pass.who);
  if (latest == guests_.latest.end() || latest->second.pass.since <= pass.since) return false;
  // A page that was reloaded beyond a cut can have signed a lower stamp than its last. An admitted guest's
  // next will do: see next_stamp().
  return latest->second.stage != Hosting::Stage::gone || standing(pass.who) != Standing::admitted;
}

bool Meeting::has_lost_run(const Pass& pass) const {
  const auto latest = guests_.latest.find(pass.who);
  if (latest != guests_.latest.end() && latest->second.pass.since > pass.since) return true;
  const auto holder = guests_.holders.find(pass.run);
  return holder == guests_.holders.end() ? mesh_.is_nodes_run(pass.run) : holder->second != pass.who;
}

// A guest's next pass must beat its last, whatever stamp the host of that one told it to give. But
// nobody who is outside may move the meeting's stamps.
Stamp Meeting::next_stamp(Instant now) {
  const Date today = moment(now).today;
  const Stamp usual = log_.next_stamp(Section::signals, today);
  for (const auto& [id, hosting] : guests_.latest) {
    if (hosting.pass.since >= usual && standing(id) == Standing::admitted)
      log_.follow_clock(hosting.pass.since + 1, today);
  }
  return log_.next_stamp(Section::signals, today);
}

void Meeting::review_cameras() {
  cameras_stale_ = false;
  std::optional<std::vector<PeerId>> placed;
  if (const std::optional<size_t> count = places(log_))
    placed = place_cameras(log_, present(), *count).placed;
  floor_changed_ |= std::exchange(placed_, placed) != placed;
}

bool Meeting::may_send(const Member& member, Track track) const {
  if (own_standing_ != Standing::admitted) return false;
  if (track == Track::speech) return !is_muted(log_, member.id);
  return !placed_ || std::ranges::binary_search(*placed_, member.id);
}

Result<> Meeting::check_admitted() const { return check_standing(own_standing_); }

Result<> Meeting::check_caught_up(Instant now) const {
  return standing(now) == Standing::catching_up ? check_standing(Standing::catching_up) : Result<>{};
}

tl::unexpected<Error> Meeting::why_silenced(Track own) const {
  if (!is_admitted()) {
    const bool is_unsure = shown_standing_ == Standing::catching_up;
    return tl::unexpected{check_standing(is_unsure ? shown_standing_ : own_standing_).error()};
  }
  if (own == Track::speech) return fail("a chair has muted you");
  if (place_of(log_, mesh_.self().id) == Place::barred) return fail("a chair has turned your camera off");
  return fail("all camera places are taken; yours is in the line for one");
}

void Meeting::leave(Instant now) {
  if (standing(now) == Standing::admitted) author_.keep_lookout(moment(now), true);
  author_.note_absence(moment(now), !is_admitted());
  author_.leave(moment(now));
  follow_log(now);
}

Result<EntryId> Meeting::act(Instant now, const Action& action) {
  notice_absence(now);
  const Author::Moment at = moment(now);
  // Leaving waits only for the orders that there were when it began.
  if (action.verb > Action::Verb::hand && parting().has_begun())
    return fail("this node is leaving the meeting; join again to give that order");
  // A roll that was drawn up too soon would shut out those whom this node has yet to hear of.
  const bool closes_door = action.verb == Action::Verb::door && action.door != DoorMode::open;
  const bool needs_roll = action.verb == Action::Verb::new_link || closes_door;
  // The door is urgent, and only about today, so it does not wait for long.
  // Nor does the link wait for the visits of a crowd that is pouring in by the old one.
  const bool is_learning =
      (catch_up_.is_newcomer(now) && !replicator_.has_been_in_step(Section::visits)) ||
      ((action.verb == Action::Verb::new_link || replicator_.freshness().is_lately_back(now)) &&
       !replicator_.freshness().is_complete(Section::visits));
  if (needs_roll && log_.is_chair(mesh_.self().id) && !mesh_.linked().empty() && is_learning &&
      !action.at_once) {
    return fail("{}; try again in a moment{}", kStillLearning,
                action.verb == Action::Verb::new_link
                    ? ", or use `tidemesh chair new-link --now` and admit any who then have to wait"
                    : "");
  }
  // Either would undo what was ordered, or strand those who came, while this node was away.
  const bool needs_news = action.verb == Action::Verb::dismiss || action.verb == Action::Verb::new_link;
  // Whoever proves that there are more orders, and never shows them all, must not be safe for that reason.
  // Nor for coming back under new keys. But the door's roll may then admit somebody whom they shut out.
  const bool ends_the_wait = action.verb == Action::Verb::remove || action.verb == Action::Verb::dismiss
                                 ? catch_up_.is_held_up(now)
                                 : closes_door && action.at_once && catch_up_.is_stuck(now);
  // A message decides nothing, so it need not wait for this node to catch up.
  const Standing acts_as =
      is_admitted() && (action.verb == Action::Verb::say || ends_the_wait) ? own_standing_ : standing(now);
  if (needs_news && !action.at_once && (log_.is_chair(mesh_.self().id) || organiser_key()) &&
      acts_as == Standing::admitted && may_lack_news()) {
    return fail(
        "this node has not heard what happened while it was away; try again once another member has come, or "
        "use {}",
        action.verb == Action::Verb::new_link ? "`tidemesh chair new-link --now`, after which those who "
                                                "first came meanwhile have to be admitted"
                                              : "`tidemesh chair dismiss WHO --now`, which undoes that "
                                                "chair's orders of that time, but for removals");
  }
  if (const std::optional<PeerId> awaited = replicator_.freshness().awaited();
      awaited && acts_as == Standing::catching_up && catch_up_.is_held_up(now) &&
      log_.is_chair(mesh_.self().id)) {
    return fail(
        "this node is still catching up, and has long waited for orders from {}; if they never come, remove "
        "that member or dismiss that chair, and use `tidemesh chair door locked --now` if it returns",
        awaited->to_string());
  }
  if (goes_by_the_list(action) && is_counting_heads() && (log_.is_chair(mesh_.self().id) || organiser_key()))
    return fail("{}; try again in a moment, or give a whole id", kStillCounting);
  const auto no_id = [] { return EntryId{}; };
  const Result<EntryId> outcome = check_standing(acts_as).and_then([&] {
    if (action.verb == Action::Verb::say) return author_.say(at, action.text);
    if (action.verb == Action::Verb::hand) return author_.raise_hand(at, action.on).map(no_id);
    return author_.give_orders(at, present(), outside(), action).map(no_id);
  });
  if (outcome && action.verb == Action::Verb::say) custody_.add(now, *outcome);
  if (outcome && action.verb > Action::Verb::hand) {
    order_custody_.note_own(now);
    tick_at_ = now;  // for its tally
  }
  follow_log(now);
  return outcome;
}

void Meeting::set_signal(Instant now, Signal::Kind kind, bool on) {
  author_.set_signal(kind, on);
  author_.note_absence(moment(now), !is_admitted());
  author_.restate(moment(now), standing(now) == Standing::admitted && catch_up_.done());
  follow_log(now);
  review_cameras();
}

Result<> Meeting::import_organiser_key(Instant now, const Seed& key) {
  if (!is_behind(secret_, key)) return fail("that is the key of another meeting; join that meeting first");
  author_.take_organiser_key(moment(now), key, true);
  order_custody_.note_own(now);
  ++changes_;
  follow_log(now);
  return {};
}

void Meeting::forget_organiser_key() {
  author_.forget_organiser_key();
  ++changes_;
}

bool Meeting::has_current_link() const {
  const std::optional<PeerId> current = current_ticket(log_);
  return !current || (ticket() && Identity{*ticket()}.id() == *current);
}

Standing Meeting::standing(Instant now) const {
  const bool alone = mesh_.linked().empty() && catch_up_.is_alone(now);
  const bool is_unsure =
      is_admitted() ? !catch_up_.done() && !alone : replicator_.freshness().may_have_been_admitted(now);
  return is_unsure ? Standing::catching_up : own_standing_;
}

bool Meeting::is_counting_heads() const {
  return is_admitted() && catch_up_.done() && !replicator_.freshness().has_counted_heads();
}

bool Meeting::is_complete(Section section, Instant now) const {
  if (standing(now) != Standing::admitted) return false;
  const Freshness& freshness = replicator_.freshness();
  // Those whom it still lists may be talking on beyond a cut.
  if (freshness.is_cut_off() && !mesh_.members().empty()) return false;
  // With nobody to ask, its own disk is all that there is, unless it has never been in the meeting.
  if (!catch_up_.done()) return log_.organiser().has_value();
  return freshness.is_complete(section) && !freshness.is_fetching(section, now) &&
         !freshness.is_short_of(section, now);
}

View Meeting::view(Instant now, const Member* guest) const {
  const Member& viewer = guest ? *guest : mesh_.self();
  // A node that is catching up cannot tell whether its guest is still in the meeting.
  const bool unsure = guest && standing(now) == Standing::catching_up;
  const bool inside =
      own_standing_ == Standing::admitted && standing(viewer.id) == Standing::admitted && !unsure;
  Present people = inside ? present() : Present{};
  std::erase_if(people, [&](const Member* each) { return each->id == viewer.id; });
  people.insert(people.begin(), &viewer);
  View view = view_of(log_, people, inside ? outside() : Present{}, certificate_date());
  view.standing = guest && !unsure ? standing(guest->id) : standing(now);
  view.chat_complete = is_complete(Section::chat, now);
  view.attendance_complete = is_complete(Section::visits, now);
  // Those who agree with this node may lack the same. With nobody to ask, it may not have attended itself.
  if (view.attendance_complete && catch_up_.done()) {
    std::vector<PeerId> lacking = without_a_visit(log_, present());
    view.attendance_complete = lacking.empty() && !is_counting_heads();
    if (!view.attendance_complete && inside) view.attendance_lacks = std::move(lacking);
  }
  view.people_partial = inside && is_counting_heads();
  view.chat_trimmed = log_.is_trimmed(Section::chat);
  view.attendance_trimmed = log_.is_trimmed(Section::visits);
  view.chat_missed = log_.may_have_gap(Section::chat);
  view.attendance_missed = log_.may_have_gap(Section::visits);
  if (!guest && log_.is_chair(viewer.id)) {
    view.unsure_orders = unsure_orders(log_);
    view.lost_removals = lost_removals(log_, certificate_date());
  }
  if (!guest) view.void_orders = void_orders();
  if (const Entry* order = unmuting_of(log_, viewer.id)) view.unmuting = order->id;
  if (const Entry* order = unbarring_of(log_, viewer.id)) view.unbarring = order->id;
  view.stops = stops_of(log_, viewer.id, author_.common_date().from(log_, today_));
  if (guest && !inside) view.removed.clear();
  if (guest) view.ticket = current_ticket(log_);
  view.organiser = !guest && organiser_key().has_value();
  for (Person& person : view.people) {
    person.guest = person.id == viewer.id ? guest != nullptr : guests_.latest.contains(person.id);
    person.chair &= !person.guest;
  }
  for (const auto& [id, latest] : guests_.latest) {
    if (inside && latest.stage == Hosting::Stage::no_room) view.no_room.push_back({id, latest.pass.name});
  }
  return view;
}

const std::string* Meeting::vouched_name(const PeerId& id) const {
  const Certificate* certificate = certificate_of(log_, id, certificate_date());
  return certificate ? &certificate->name : nullptr;
}

ChatState Meeting::state_of(const Entry& message, const Member* guest) const {
  return message.author == (guest ? *guest : mesh_.self()).id ? custody_.state_of(message.id)
                                                              : ChatState::received;
}

bool Meeting::is_on_a_disk(EntryId message) const {
  return log_.is_saved(Section::chat, message) || custody_.state_of(message) != ChatState::sending;
}

std::vector<Attendee> Meeting::attendance() const {
  return one_row_each(meeting::attendance(log_, present(), certificate_date()));
}

void Meeting::recall(Instant now, Entry message) {
  if (log_.weigh(message, moment(now).today) == Log::Verdict::wanted) log_.add(std::move(message));
}

Meeting::Unsaved Meeting::unsaved_orders() const {
  Unsaved unsaved{.version = log_.version()};
  for (const Entry* order : log_.unsaved_orders()) append_record(unsaved.records, log_.key(), *order);
  return unsaved;
}

Meeting::Unsaved Meeting::take_unsaved(bool everything) {
  Unsaved unsaved{.version = log_.version()};
  taken_at_ = log_.version() + custody_.version();
  mark_is_due_ = false;
  for (const HeardOut& heard : author_.ghosts().heard_out()) {
    if (saved_rolls_.heard.insert(heard).second || everything)
      append_record(unsaved.records, log_.key(), heard);
  }
  for (const LeftOff& each : author_.ghosts().left_off()) {
    if (saved_rolls_.left_off.insert(each).second || everything)
      append_record(unsaved.records, log_.key(), each);
  }
  if (const OpenRoll roll = author_.ghosts().open_roll();
      roll != saved_rolls_.door.value_or(OpenRoll{}) || (everything && saved_rolls_.door))
    append_record(unsaved.records, log_.key(), *(saved_rolls_.door = roll));
  if (const OpenLink link = author_.ghosts().open_link();
      link != saved_rolls_.link.value_or(OpenLink{}) || (everything && saved_rolls_.link))
    append_record(unsaved.records, log_.key(), *(saved_rolls_.link = link));
  if (std::vector<SavedDoubt> doubts = author_.ghosts().open_doubts();
      doubts != saved_rolls_.doubts || everything) {
    saved_rolls_.doubts = std::move(doubts);
    append_record(unsaved.records, log_.key(), Mark::doubts_follow);
    for (const SavedDoubt& doubt : saved_rolls_.doubts) append_record(unsaved.records, log_.key(), doubt);
  }
  std::vector<EntryId> sent = custody_.take_sent();
  const std::vector<const Entry*> entries = take_entries_to_save(log_, everything);
  if (std::ranges::any_of(entries, [](const Entry* entry) { return entry->as<Visit>() != nullptr; }))
    append_record(unsaved.records, log_.key(), Mark::keeps_sightings);
  // A fresh file keeps the entries of a rush that has ended apart, between two marks.
  std::map<Section, std::vector<const Entry*>> rushes;
  for (const Entry* entry : entries) {
    if (everything && log_.coverage(entry->section()).is_of_ended_rush(*entry))
      rushes[entry->section()].push_back(entry);
    else
      append_record(unsaved.records, log_.key(), *entry);
    if (everything && entry->as<Chat>() && custody_.state_of(entry->id) == ChatState::sent)
      sent.push_back(entry->id);
  }
  for (const Entry* stop : log_.take_lifted_stops(everything)) {
    append_record(unsaved.records, log_.key(), Mark::stop_follows);
    append_record(unsaved.records, log_.key(), *stop);
  }
  for (const EntryId id : sent) append_record(unsaved.records, log_.key(), WasSent{id});
  for (const Section section : {Section::chat, Section::visits}) {
    const std::optional<Mark> mark = take_mark(section, everything);
    const bool sets_apart =
        rushes.contains(section) && (mark == Mark::had_all_chat || mark == Mark::had_all_visits);
    if (sets_apart) append_record(unsaved.records, log_.key(), *mark);
    for (const Entry* entry : rushes[section]) append_record(unsaved.records, log_.key(), *entry);
    if (mark) append_record(unsaved.records, log_.key(), sets_apart ? end_of_rush(section) : *mark);
  }
  return unsaved;
}

std::optional<Mark> Meeting::take_mark(Section section, bool everything) {
  const bool of_chat = section == Section::chat;
  Coverage& coverage = log_.coverage(section);
  // Without a mark after them, all those records would read as if they had come at one go.
  owes_mark_[!of_chat] |= everything && !coverage.took_too_much();
  if (!shown_complete_[!of_chat] || coverage.took_too_much()) return std::nullopt;
  const bool is_owed = std::exchange(owes_mark_[!of_chat], false);
  // One that is alone may have been cut off in the middle of a rush.
  const bool was_a_rush = coverage.rushed() > Coverage::kLeastRush;
  const bool may_go_on = in_a_rush_[!of_chat] || (mesh_.linked().empty() && was_a_rush);
  const bool is_calm = !may_go_on && !log_.may_have_gap(section);
  if (!is_owed && !coverage.has_news() && !(is_calm && coverage.rushed() > 0)) return std::nullopt;
  if (!everything && is_calm && was_a_rush) {
    coverage.note_lull();
    return end_of_rush(section);
  }
  // While writes fail, what the log lets go of reaches no disk.
  if (!everything) is_calm ? coverage.note_calm() : coverage.note_complete();
  if (is_calm) return of_chat ? Mark::had_all_chat : Mark::had_all_visits;
  return of_chat ? Mark::had_chat_but_for_a_rush : Mark::had_visits_but_for_a_rush;
}

}  // namespace tidemesh::meeting
