// The part of Meeting that knows who is there: nodes at which somebody has joined, and guests.

#include <ranges>

#include "meeting/meeting.h"

namespace tidemesh::meeting {
namespace {

// Rebuilding a list takes under 1 µs for each name, so this is 2% of a core at most.
constexpr Duration kRestPerName = 50us;
// After a longer break, the attendance begins another visit anyway.
constexpr Stamp kRejoinsWithinMs = 120'000;

// A guest who pressed Leave with no host in reach has shown its goodbye only now. Both stamps are by its own
// clock.
std::optional<Duration> left_unnoted(const Log& log, const Attendance& attendance, const Pass& pass) {
  const Entry* goodbye = log.badges().goodbye_of(veil_of(log.key(), pass.who));
  if (!goodbye || goodbye->as<Goodbye>()->was_stopped || goodbye->stamp >= pass.since) return std::nullopt;
  const Stamp ago = pass.since - goodbye->stamp;
  if (ago > kRejoinsWithinMs) return std::nullopt;
  const Attendance::Seat* seat = attendance.latest_seat_of(pass.who);
  if (!seat || seat->since > goodbye->stamp || seat->end == End::goodbye) return std::nullopt;
  return std::chrono::milliseconds{ago};
}

std::string name_of(const GuestBook& guests, const PeerId& id) {
  for (const Hosting* guest : guests.here()) {
    if (guest->pass.who == id) return guest->pass.name;
  }
  return "";
}

}  // namespace

void Meeting::set_joined(Instant now, bool joined) {
  // A relay's stay is not its user's.
  if (is_relay_ && joined != is_joined_) {
    joined ? doorkeeper_.bring_user_to_door(door_moment(now)) : doorkeeper_.note_user_gone(door_moment(now));
    review_admission(now);
  }
  joins_once_admitted_ = joined && user_is_out_;
  if (joined == is_joined() || joins_once_admitted_) return;
  if (!joined) {
    std::ignore = author_.raise_hand(moment(now), false);
    visits_.say_goodbye(history_moment(now));
  }
  if (!is_relay_ && joined) doorkeeper_.begin_stay(door_moment(now));
  owes_goodbye_ &= !joined;
  if (!is_relay_ && !joined && !owes_goodbye_ && !(was_stopped_ && stays_until_leave_)) end_users_stay(now);
  is_joined_ = joined;
  was_stopped_ = false;
  announce_role(now);
  tick_at_ = now;
  cameras_stale_ = floor_changed_ = true;
  ++changes_;
  follow_log(now);
}

void Meeting::end_users_stay(Instant now) {
  doorkeeper_.see_user_off(door_moment(now), was_stopped_);
  stays_for_callers_ ? doorkeeper_.begin_absence(door_moment(now))
                     : doorkeeper_.end_stay(door_moment(now), was_stopped_);
}

// The goodbye waits until the node is in, so that it names the closings that its user has cleared.
void Meeting::withdraw_visit(Instant now) {
  owes_goodbye_ = is_joined_;
  set_joined(now, false);
  visits_.withdraw(history_moment(now));
  follow_log(now);
}

void Meeting::stay_for_callers(Instant now) {
  if (std::exchange(stays_for_callers_, true)) return;
  doorkeeper_.stay_without_user(door_moment(now));
  doorkeeper_.begin_absence(door_moment(now));
  announce_role(now);
}

// The chairs see only people at the door, so a relay passes for one until it is let in.
void Meeting::announce_role(Instant now) {
  mesh_.set_relays_only(now, !is_joined_ && (!(is_relay_ || stays_for_callers_) || is_admitted()));
}

bool Meeting::is_counting_heads() const {
  if (!is_admitted() || !catch_up_.done()) return false;
  const bool lacks_guests = quiet_.lacks_a_host() || quiet_.unlisted() > 0;
  return !replicator_.freshness().has_counted_heads() ||
         (lacks_guests && !history_.fetcher(Section::visits).has_caught_up());
}

bool Meeting::is_list_partial() const {
  // No comparison covers one who has been listed since before a long sleep.
  const auto may_have_left = [&](Peer peer) {
    if (!mesh_.is_stale(peer)) return false;
    const Attendance::Run* run = history_.attendance().find(mesh_.member(peer).id, mesh_.member(peer).run);
    return !mesh_.is_suspected(peer) || (run != nullptr && run->open_since() == 0);
  };
  return is_counting_heads() ||
         (is_admitted() && catch_up_.done() &&
          (!replicator_.freshness().headcount().is_sure() ||
           (!mesh_.linked().empty() && std::ranges::any_of(mesh_.members(), may_have_left))));
}

void Meeting::host(Instant now, const Hosting& guest, End end) {
  GuestBook& book = visits_.guests();
  book.note(history_moment(now), guest, end);
  // The others would go on by its last Hosting.
  const auto known = guests_.latest.find(guest.pass.who);
  if (known != guests_.latest.end() && known->second.pass.host != guest.pass.host &&
      known->second.stage != Hosting::Stage::gone)
    book.make_known(guest.pass.who);
  tell_of_own_guests(now);
  review_guests(now);
  follow_log(now);
  review_cameras();
}

void Meeting::tell_of_own_guests(Instant now) {
  const HistoryMoment at = history_moment(now);
  visits_.guests().review(
      at, {[this](const PeerId& id) { return standing(id) == Standing::admitted; }, may(now, Deed::sign),
           door_mode(log_) == DoorMode::open,
           [this](const Pass& pass) { return left_unnoted(log_, history_.attendance(), pass); }});
  // Every node must be able to find a chair's host.
  for (const Hosting* guest : visits_.guests().here()) {
    if (log_.is_chair(guest->pass.who)) visits_.guests().make_known(guest->pass.who);
  }
  for (const Hosting& hosting : visits_.guests().take_hostings()) author_.host(moment(now), hosting);
  visits_.write(at);
}

Result<> Meeting::submit(Instant now, Entry entry) {
  const bool is_caption = entry.is<Caption, CaptionDraft>();
  if (!entry.is<Post, Signal, Ticket, Goodbye, Ballot, RoomChoice, LanguageChoice>() && !is_caption &&
      !PrivateWords::carries(entry))
    return fail("a guest cannot say that");
  if (is_caption) {
    if (const auto named = check_captioner(log_, entry.author); !named) return tl::unexpected{named.error()};
    if (const Result<> allowed = check_may_caption(entry.author); !allowed) return allowed;
  }
  if (!entry.is_authentic(log_.key())) return fail("that is not signed by its author");
  if (const Result<> admitted = check_standing(standing(entry.author)); !admitted && !entry.as<Ticket>())
    return admitted;
  if (entry.as<Ticket>() && !may_show_ticket(log_, entry.author, entry.as<Ticket>()->key)) return {};
  notice_absence(now);
  // What keeps its host out is not the guest's to mend.
  if (!entry.as<Ticket>() && !entry.as<Goodbye>() && !may(now, Deed::serve_guests))
    return check_standing(Standing::catching_up);
  Result<> outcome;
  if (entry.as<Post>()) {
    outcome = history_.submit(now, entry);
  } else if (entry.as<Caption>()) {
    outcome = history_.submit_caption(now, entry);
  } else if (PrivateWords::carries(entry)) {
    words_.handle(now, members_date(), std::nullopt, entry);
  } else if (entry.as<Ballot>()) {
    outcome = teller_.take(history_moment(now), entry, name_of(visits_.guests(), entry.author));
  } else {
    if (entry.as<Signal>() && entry.as<Signal>()->on) visits_.guests().make_known(entry.author);
    tell_of_own_guests(now);
    replicator_.publish(now, std::move(entry));
  }
  follow_log(now);
  review_cameras();
  return outcome;
}

void Meeting::take_orders(Instant now, std::vector<Entry> orders, const std::function<bool()>& afford) {
  for (Entry& order : orders) {
    if (order.section() != Section::orders || log_.weigh(order) != Log::Verdict::wanted) continue;
    if (!afford() || !order.is_authentic(log_.key())) break;
    replicator_.publish(now, std::move(order));
  }
  follow_log(now);
}

void Meeting::review_guests_if_due(Instant now) {
  if (guests_rebuilding_.is_stale && now >= guests_rebuilding_.not_before) review_guests(now);
  quiet_.follow_batches(now);
  mesh_.set_quiet_guests(quiet_.count());
}

void Meeting::review_guests(Instant now) {
  const std::vector<const Hosting*> own = visits_.guests().here();
  guests_rebuilding_.is_stale = false;
  if (log_.all<Hosting>().empty() && guests_.latest.empty() && own.empty()) return;
  // As for nodes: a closing comes ahead of its roll, and those who were served stay meanwhile.
  const auto admits = [&](const PeerId& id) {
    return standing_by(id, certificate_date()) == Standing::admitted;
  };
  guests_ = list_guests(log_, mesh_, own, admits, guests_);
  quiet_.review_exceptions();
  guests_rebuilding_.not_before = now + std::ssize(guests_.latest) * kRestPerName;
  // Or the others would give its run to the rival.
  for (const Hosting* guest : own) {
    if (guests_.rivalled.contains(guest->pass.run)) visits_.guests().make_known(guest->pass.who);
  }
  const auto runs = guests_.holders | std::views::keys;
  mesh_.reserve_runs(now, {runs.begin(), runs.end()}, {guests_.owned.begin(), guests_.owned.end()});
  if (std::ranges::equal(guests_.admitted, mesh_.guests(), is_same_guest)) return;
  mesh_.set_guests(guests_.admitted);
  roster_.follow_guests();
  floor_changed_ = cameras_stale_ = true;
  ++changes_;
}

}  // namespace tidemesh::meeting
