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

// Whom it is about depends on who is there.
bool goes_by_the_list(const Action& action) {
  return action.who.empty() ? action.verb == Action::Verb::admit && action.all : !PeerId::parse(action.who);
}

}  // namespace

Result<> Meeting::check_standing(Standing standing) {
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
      history_(log_, mesh, outbox_, counters, config, catch_up_.done(), history_hooks(), now),
      visits_(history_, mesh, now),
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
  load_records(config.saved, log_, &saved_rolls_, &voided);
  mesh_.set_relays_only(now, !config.joined);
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

// Only other nodes bring any: a guest keeps nothing. But a disk that shows nobody at all may be an old one.
bool Meeting::may_lack_news() const {
  if (replicator_.freshness().is_in_touch()) return false;
  const Attendance& attendance = history_.attendance();
  return attendance.batches() == 0 || attendance.has_had_other_nodes(mesh_.self().id, [&](const PeerId& id) {
    return standing(id) != Standing::removed;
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
      } else if (!history_.handle(now, from, *message)) {
        replicator_.handle(now, moment(now).today, from, std::move(*message));
      }
    }
    follow_log(now);
  }
}

void Meeting::handle(Instant now, const MeshEvent& event) {
  ++changes_;
  cameras_stale_ = quiet_rebuilding_.is_stale = true;
  history_.handle(event);
  order_custody_.note(event);
  if (event.kind != MeshEvent::Kind::gone) return replicator_.welcome(event.peer);
  outbox_.forget(event.peer);
  replicator_.forget(event.peer);
  if (mesh_.is_outsider(event.peer)) replicator_.turn_away(now, event.peer);
  visits_.see_go(history_moment(now), event, standing(now) == Standing::admitted);
}

void Meeting::handle_timeout(Instant now) {
  if (now >= tick_at_) {
    tick_at_ = now + (catch_up_.done() || mesh_.linked().empty() || own_standing_ != Standing::admitted
                          ? kTick
                          : kTickWhileCatchingUp);
    const Author::Moment at = moment(now);
    log_.set_common_lead(author_.common_date().lead_for_stamps(log_, at.today));
    replicator_.tick(now, at.today, own_standing_ == Standing::admitted);
    order_custody_.tick(now);
    if (author_.void_orders().awaits_a_date(now)) ask_chairs_for_dates(now);
    give_title(now);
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
    tend_history(now);
    if (roll_call_.due(now)) {
      if (standing(now) == Standing::admitted) {
        author_.note_acquaintances(at, present());
        if (replicator_.freshness().is_in_touch()) author_.finish_dismissals(at, present());
        if (catch_up_.done()) author_.settle_clashes(at);
      }
      log_.tidy();
    }
    guests_rebuilding_.is_stale |= cameras_stale_;
    review_guests_if_due(now);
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
  guests_rebuilding_.is_stale |= signalled;
  review_guests_if_due(now);
  cameras_stale_ |= signalled;
  if (ordered) review_cameras();
  // A guest stamps its hand as its host says, and it must come after the last lowering.
  if (ordered) {
    for (const Entry& order : log_.all<LowerHand>()) log_.follow_clock(order.stamp + 1, today_);
  }
  floor_changed_ |= ordered;
  review_serving(now);
  review_hidden();
  history_.pump(now);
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
  changes_ += std::exchange(shown_complete_, complete) != complete;
  const std::array counting{is_counting_heads(), is_list_partial()};
  changes_ += std::exchange(shown_counting_, counting) != counting;
}

void Meeting::review_admission(Instant now) {
  review_certificate_date();
  const Standing standing = standing_of(log_, mesh_.self().id, certificate_date());
  floor_changed_ |= std::exchange(own_standing_, standing) != standing;
  replicator_.freshness().follow_admission(now, is_admitted());
  mesh_.set_admission(now, [this](const PeerId& id) { return this->standing(id) == Standing::admitted; });
  quiet_rebuilding_.is_stale = true;
  tell_of_own_guests(now);
  review_guests(now);
  ++changes_;
}

bool Meeting::is_outdated(const Pass& pass) const {
  const auto quiet = quiet_.since.find(pass.who);
  if (quiet != quiet_.since.end() && quiet->second > pass.since &&
      std::ranges::binary_search(quiet_.listed, pass.who, {}, &Member::id))
    return true;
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
  for (const auto& [id, since] : quiet_.since) {
    if (since >= usual) log_.follow_clock(since + 1, today);
  }
  return log_.next_stamp(Section::signals, today);
}

void Meeting::review_cameras() {
  cameras_stale_ = false;
  std::optional<std::vector<PeerId>> placed;
  if (const std::optional<size_t> count = places(log_))
    placed = place_cameras(log_, on_the_mesh(), *count).placed;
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
  visits_.close(history_moment(now));
  history_.handover().begin(now);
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
      !history_.fetcher(Section::visits).is_complete();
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
  if ((action.verb == Action::Verb::say || (action.verb == Action::Verb::hand && action.on)) && !is_joined()) return fail("you have not joined the meeting; join first");
  const auto no_id = [] { return EntryId{}; };
  const Result<EntryId> outcome = check_standing(acts_as).and_then([&] {
    if (action.verb == Action::Verb::say) return history_.say(history_moment(now), action.text);
    if (action.verb == Action::Verb::hand) return author_.raise_hand(at, action.on).map(no_id);
    return author_.give_orders(at, present(), outside(), action).map(no_id);
  });
  if (outcome && action.verb > Action::Verb::hand) {
    order_custody_.note_own(now);
    tick_at_ = now;  // for its tally
  }
  follow_log(now);
  return outcome;
}

void Meeting::set_signal(Instant now, Signal::Kind kind, bool on) {
  author_.set_signal(kind, on);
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
  add_history_to(view, now, inside);
  view.joined = guest || is_joined();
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
    person.guest = person.id == viewer.id ? guest != nullptr : !mesh_.find(person.id) && person.id != mesh_.self().id;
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

Meeting::Unsaved Meeting::unsaved_orders() const {
  Unsaved unsaved{.version = log_.version()};
  for (const Entry* order : log_.unsaved_orders()) append_record(unsaved.records, log_.key(), *order);
  return unsaved;
}

Meeting::Unsaved Meeting::take_unsaved(bool everything) {
  Unsaved unsaved{.version = log_.version()};
  taken_at_ = log_.version();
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
  for (const Entry* entry : take_entries_to_save(log_, everything))
    append_record(unsaved.records, log_.key(), *entry);
  for (const Entry* stop : log_.take_lifted_stops(everything)) {
    append_record(unsaved.records, log_.key(), Mark::stop_follows);
    append_record(unsaved.records, log_.key(), *stop);
  }
  history_.append_unsaved(unsaved.records, everything);
  return unsaved;
}

}  // namespace tidemesh::meeting
