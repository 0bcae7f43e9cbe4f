#include "meeting/history/watcher.h"

#include <ranges>

namespace tidemesh::meeting {
namespace {

// A shorter lapse leaves a time of leaving within the half minute that is promised.
constexpr Duration kLongestLapse = 4s;
// By then the mesh has given up all who went during a lapse, even a speaker.
constexpr Duration kDoubtLasts = 2min;
// Any number of those before it may have crashed too, or slept. So everybody who saw it stands in, in turn.
constexpr Duration kStandInAfter = 10s;
// Watchers of one departure are this close. An older word is of an earlier absence.
constexpr Date kSameDeparture = 15'000;
// Members forget a run after this long, and its old announcement is then news again.
constexpr Date kForgottenAfter = 30 * 60'000;
// Somebody who is listed for this long before it is suspected was there when it was first listed, or only
// just gone.
constexpr Duration kSuspectedWithin = 15s;
// A time of leaving may be this late.
constexpr Date kLatestDeparture = 30'000;
constexpr size_t kListingsInATurn = 64;
constexpr size_t kMostDue = 4096;
constexpr Duration kSpacing = 500ms;
constexpr int kBurst = 10;

// The latest arrival, its own or a guest's, whose end that run has not told. Zero if there is none.
Date open_since(const Attendance::Run* run) {
  if (!run) return 0;
  const Attended* visit = run->last_visit();
  Date since = visit && visit->end != End::goodbye ? visit->arrived : 0;
  for (const Attendance::Seat& seat : run->seats | std::views::values)
    since = std::max(since, seat.is_taken() ? seat.arrived : 0);
  return since;
}

}  // namespace

void Watcher::look_around(Instant now) {
  note_listings(now);
  const bool has_woken = now > std::exchange(awake_at_, now) + kLongestLapse;
  // With nobody listed there is nobody to be wrong about.
  if (!mesh_.linked().empty() || mesh_.members().empty()) {
    if (now > std::exchange(in_company_at_, now) + kLongestLapse) out_of_touch_at_ = now;
  }
  if (now > in_company_at_ + kLongestLapse || has_woken) out_of_touch_at_ = now;
  if (out_of_touch_at_ == now || now > out_of_touch_at_ + kDoubtLasts) return heard_since_.clear();
  for (const Peer peer : mesh_.linked()) {
    if (mesh_.link(peer).confirmed_at > out_of_touch_at_) heard_since_.insert(mesh_.member(peer).run);
  }
}

void Watcher::see_come(Instant now, Peer peer) {
  if (index(peer) >= listings_.size()) listings_.resize(index(peer) + 1);
  Listing& listing = listings_[index(peer)];
  const RunTag run = mesh_.member(peer).run;
  if (listing.run != run) listing = {run, now};
  listing.has_answered |= mesh_.link(peer).confirmed_at > listing.since || now > listing.since + kDoubtLasts;
  listing.is_real |= mesh_.link(peer).up || now > listing.since + kDoubtLasts;
}

void Watcher::note_listings(Instant now) {
  const std::span<const Peer> members = mesh_.members();
  for (size_t left = std::min(members.size(), kListingsInATurn); left > 0; --left)
    see_come(now, members[next_listing_++ % members.size()]);
}

// An old announcement, from a laptop that wakes or from a cheat, lists a run that ended long ago until the
// mesh gives it up again. So does a chair who admits one that has died at the door. That is not when it left.
bool Watcher::may_be_ghost(Instant missed, Date date, const Member& gone) {
  const auto listing = std::ranges::find(listings_, gone.run, &Listing::run);
  const Listing listed = listing == listings_.end() ? Listing{} : std::exchange(*listing, {});
  const Attendance::Run* run = attendance_.find(gone.id, gone.run);
  const Date arrived = open_since(run);
  if (arrived == 0) return false;
  // It may have crashed before this node first heard of it.
  const bool is_new = listed.run != gone.run || missed < listed.since + kSuspectedWithin;
  if (is_new && !listed.has_answered && arrived + kLatestDeparture < date) return true;
  const Date left = run->seen_to_go();
  if (left == 0) return !listed.is_real && arrived + kForgottenAfter < date;
  // One who is back after long begins another visit, unless it goes again too soon.
  return !listed.has_answered || left + kLongestAbsence < date;
}

void Watcher::see_go(HistoryMoment at, const MeshEvent& event) {
  const Member& gone = mesh_.member(event.peer);
  // The mesh waits long before it gives somebody up, and longest for a speaker.
  const Instant missed = at.now - event.missed_for;
  if (may_be_ghost(missed, at.date_of(missed), gone)) return;
  if (at.now <= out_of_touch_at_ + kDoubtLasts && !heard_since_.contains(gone.run)) return;
  const size_t turn = rank_for(gone.id) == 0 ? 0 : 1;
  note(at.now + static_cast<int>(turn) * kStandInAfter,
       {{gone.id, gone.run, at.date_of(missed), mesh_.is_outsider(event.peer)}, turn});
}

// How many come before this node as watchers: the next by key is first. The run's successor knows nothing of
// how it ended.
size_t Watcher::rank_for(const PeerId& gone) const {
  const auto distance = [&](const PeerId& id) { return std::pair{id < gone, id}; };
  return static_cast<size_t>(std::ranges::count_if(mesh_.members(), [&](Peer peer) {
    const PeerId& other = mesh_.member(peer).id;
    return other != gone && distance(other) < distance(mesh_.self().id);
  }));
}

void Watcher::note(Instant due, const Seen& seen) {
  if (due_.size() < kMostDue) due_.emplace(due, seen);
}

std::optional<LastHeard> Watcher::poll(Instant now) {
  LastHeard word;
  while (!due_.empty() && due_.begin()->first <= now && writing_.has(now) &&
         word.runs.size() < LastHeard::kMostRuns) {
    Seen seen = due_.extract(due_.begin()).mapped();
    if (!is_wanted(seen)) continue;
    // It moves up as those before it go.
    if (seen.turn > 0 && rank_for(seen.heard.who) > seen.turn) {
      ++seen.turn;
      note(now + kStandInAfter, seen);
      continue;
    }
    word.runs.push_back(seen.heard);
  }
  if (word.runs.empty()) return std::nullopt;
  writing_.spend(now, kSpacing, kBurst * kSpacing);
  return word;
}

bool Watcher::is_wanted(const Seen& seen) const {
  const Attendance::Run* run = attendance_.find(seen.heard.who, seen.heard.run);
  if (open_since(run) == 0 || mesh_.find(seen.heard.run)) return false;
  return seen.turn == 0 || run->seen_to_go() + kSameDeparture < seen.heard.until;
}

}  // namespace tidemesh::meeting
