#include "meeting/history/guest_book.h"

#include <ranges>

namespace tidemesh::meeting {
namespace {

// A page shows its ticket only once it has been taken in.
constexpr Duration kShowsTicketWithin = 1s;
// No guest waits as long for its host.
constexpr Duration kGuestsGoWithin = 15s;
// What a host reads this soon after it wakes may have waited in its socket.
constexpr Duration kBacklogLasts = 2s;
constexpr Duration kLongestLapse = 4s;
// It ends a seat, as it does this node's own visit.
constexpr Duration kLongSleep = 5min;
// A client seems to keep its guests through any sleep, and takes so long to find that they have gone.
constexpr Duration kClientsKnowWithin = 100s;
// At 5,000 people a batch fills for 1 s, and all have it 2.1 s later. At 2.5 s it saved no bytes.
constexpr Duration kFillingPerPerson = 200us;
// The batches come out of this node's quota, and anybody with the link can come and go all day. So after a
// burst they are left to fill, and after three of the largest meetings' worth of seats those are spaced too.
constexpr Duration kSpacing = 2s;
constexpr int kBurst = 500;
constexpr Duration kSeatsSpacing = 2s;
constexpr int kSeatsBurst = 15'000;
// To tell of them all again takes half of a burst.
constexpr size_t kMostCorrected = 1000;
constexpr size_t kMostOtherDates = 16;

}  // namespace

void GuestBook::note(HistoryMoment at, const Hosting& hosting, End end) {
  const auto [found, is_new] = guests_.try_emplace(hosting.pass.run, Guest{hosting, at.now});
  if (is_new && apart(hosting.pass.since, at.date) > kDatesDifferBy)
    other_dates_.emplace(at.now, hosting.pass.since);
  if (other_dates_.size() > kMostOtherDates) other_dates_.erase(other_dates_.begin());
  Guest& guest = found->second;
  const bool has_new_pass = std::exchange(guest.hosting, hosting).pass.signature != hosting.pass.signature;
  if (guest.is_known) hostings_.push_back(hosting);
  if (hosting.stage == Hosting::Stage::no_room || hosting.camera || hosting.microphone ||
      hosting.extension_ms)
    make_known(guest);
  if (hosting.stage != Hosting::Stage::here) unseat(at, guest, end);
  if (has_new_pass && guest.seat) {
    guest.seat->pass = hosting.pass;
    came_.insert_or_assign(guest.seat->seat, *guest.seat);
    if (Seat* kept = find_in(latest_seats_, guest.seat->seat)) kept->came = *guest.seat;
  }
  if (hosting.stage == Hosting::Stage::gone) guests_.erase(found);
}

void GuestBook::make_known(Guest& guest) {
  if (!std::exchange(guest.is_known, true)) hostings_.push_back(guest.hosting);
}

void GuestBook::make_known(const PeerId& id) {
  for (Guest& guest : guests_ | std::views::values) {
    if (guest.hosting.pass.who == id) make_known(guest);
  }
}

void GuestBook::hear(Instant now, RunTag run) {
  const auto guest = guests_.find(run);
  if (guest == guests_.end() || now <= woke_at_ + kBacklogLasts || now > awake_at_ + kLongestLapse) return;
  std::optional<Instant>& unheard_since = guest->second.unheard_since;
  if (unheard_since && woke_at_ > *unheard_since + kLongSleep) return;
  unheard_since.reset();
  guest->second.heard_at = now;
}

void GuestBook::lose(RunTag run, Instant heard_at) {
  const auto found = guests_.find(run);
  if (found == guests_.end()) return;
  Guest& guest = found->second;
  guest.unheard_since = std::min(guest.unheard_since.value_or(kNever), std::max(heard_at, guest.since));
}

bool GuestBook::has_heard_across(Instant then) const {
  return std::ranges::any_of(guests_ | std::views::values, [&](const Guest& guest) {
    return guest.since < then && guest.heard_at > then + kBacklogLasts;
  });
}

bool GuestBook::has_clock_that_agrees(HistoryMoment at, Instant then) const {
  return std::any_of(other_dates_.begin(), other_dates_.lower_bound(then), [&](const auto& each) {
    return apart(each.second, at.date_of(each.first)) <= kDatesDifferBy;
  });
}

void GuestBook::unseat(HistoryMoment at, Guest& guest, End end) {
  if (!guest.seat) return;
  const uint64_t seat = std::exchange(guest.seat, std::nullopt)->seat;
  if (at.now > awake_at_ + kGuestsGoWithin && !guest.unheard_since) guest.unheard_since = awake_at_;
  end_seat(at, seat, guest.unheard_since.value_or(at.now), guest.unheard_since ? End::unheard : end);
}

uint64_t GuestBook::add_seat(HistoryMoment at, const Pass& pass, Instant came_at) {
  const GuestVisits::Came came{seats_++, pass, at.date_of(came_at)};
  came_.emplace(came.seat, came);
  latest_seats_.emplace(came.seat, Seat{came, came_at});
  if (latest_seats_.size() > kMostCorrected) latest_seats_.erase(latest_seats_.begin());
  seating_.spend(at.now, kSeatsSpacing, kSeatsBurst * kSeatsSpacing);
  return came.seat;
}

void GuestBook::end_seat(HistoryMoment at, uint64_t seat, Instant went_at, End end) {
  went_[seat] = {seat, at.date_of(went_at), end};
  if (Seat* kept = find_in(latest_seats_, seat)) {
    kept->went = went_[seat];
    kept->went_at = went_at;
  }
}

bool GuestBook::correct_dates(const Correction& correction) {
  bool has_changed = false;
  for (auto& [number, seat] : latest_seats_) {
    const bool came_wrong = correction.mend(seat.came.date, seat.came_at);
    const bool went_wrong = seat.went && correction.mend(seat.went->date, seat.went_at);
    if (came_wrong) came_.insert_or_assign(number, seat.came);
    if (came_wrong && !seat.went) guests_.at(seat.came.pass.run).seat = seat.came;
    if (went_wrong && seat.went) went_.insert_or_assign(number, *seat.went);
    has_changed |= came_wrong || went_wrong;
  }
  return has_changed;
}

void GuestBook::review(HistoryMoment at, const Door& door) {
  if (at.now > awake_at_ + kLongestLapse) woke_at_ = at.now;
  for (Guest& guest : guests_ | std::views::values) {
    if (at.now > awake_at_ + kGuestsGoWithin && !guest.unheard_since) guest.unheard_since = awake_at_;
    if (guest.hosting.stage != Hosting::Stage::here) continue;
    if (guest.unheard_since && woke_at_ > *guest.unheard_since + kLongSleep &&
        at.now > woke_at_ + kClientsKnowWithin) {
      const bool was_seated = guest.seat.has_value();
      unseat(at, guest, End::unheard);
      guest.unheard_since.reset();
      if (was_seated) guest.seat = came_.at(add_seat(at, guest.hosting.pass, woke_at_));
    }
    if (!door.admits(guest.hosting.pass.who)) {
      unseat(at, guest, End::closed);
      if (!door.is_open || at.now >= guest.since + kShowsTicketWithin) make_known(guest);
    } else if (!guest.seat && door.is_sure && !is_closed_) {
      const Pass& pass = guest.hosting.pass;
      // A seat of no length ends the visit before.
      if (const std::optional<Duration> ago = door.left_unnoted ? door.left_unnoted(pass) : std::nullopt)
        end_seat(at, add_seat(at, pass, guest.since - *ago), guest.since - *ago, End::goodbye);
      guest.seat = came_.at(add_seat(at, pass, at.now));
    }
  }
  awake_at_ = at.now;
}

void GuestBook::close(HistoryMoment at) {
  is_closed_ = true;
  for (Guest& guest : guests_ | std::views::values) unseat(at, guest, End::unheard);
}

std::optional<GuestVisits> GuestBook::poll_batch(Instant now, size_t people) {
  if (!has_untold() || (!is_closed_ && (now < batch_at_ || !writing_.has(now)))) return std::nullopt;
  told_count_ = seated();
  most_told_ = std::max(most_told_, told_count_);
  GuestVisits batch{host_, ++batches_, told_count_};
  batch.outlasts = std::exchange(outlasts_, std::nullopt);
  while (!came_.empty() && batch.came.size() < GuestVisits::kMostCame)
    batch.came.push_back(std::move(came_.extract(came_.begin()).mapped()));
  while (!went_.empty() && batch.went.size() < GuestVisits::kMostWent)
    batch.went.push_back(went_.extract(went_.begin()).mapped());
  if (has_untold()) return batch;
  writing_.spend(now, kSpacing, kBurst * kSpacing);
  batch_at_ = now + static_cast<int64_t>(people) * kFillingPerPerson;
  return batch;
}

std::vector<const Hosting*> GuestBook::here() const {
  std::vector<const Hosting*> hostings;
  for (const Guest& guest : guests_ | std::views::values) {
    if (guest.hosting.stage == Hosting::Stage::here) hostings.push_back(&guest.hosting);
  }
  return hostings;
}

size_t GuestBook::seated() const {
  return static_cast<size_t>(
      std::ranges::count_if(guests_, [](const auto& each) { return each.second.seat.has_value(); }));
}

}  // namespace tidemesh::meeting
