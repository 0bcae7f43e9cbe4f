#include "meeting/witness.h"

#include "base/algorithms.h"
#include "meeting/attendance.h"
#include "meeting/history/attendance.h"

namespace tidemesh::meeting {
namespace {

// A shorter lapse leaves a time of leaving within the half minute that is promised.
constexpr Duration kLongestLapse = 4s;
// By then the mesh has given up all who went during a lapse, even a speaker.
constexpr Duration kDoubtLasts = 2min;
// And the list of guests is right again.
constexpr Duration kDoubtAboutGuestsLasts = 30s;
// No guest waits as long for its host.
constexpr Duration kGuestsGoWithin = 15s;
// What a host reads this soon after it wakes may have waited in its socket.
constexpr Duration kBacklogLasts = 2s;
// Any number of those before it may have crashed too, or slept. So everybody who saw it stands in, in turn.
constexpr Duration kStandInAfter = 10s;
// Witnesses of one departure are this close. An older word is of an earlier absence.
constexpr Date kSameDeparture = 15'000;
// Members forget a run after this long, and its old announcement is then news again.
constexpr Date kForgottenAfter = 30 * 60'000;
// Somebody who is listed for this long before it is suspected was there when it was first listed, or only
// just gone.
constexpr Duration kSuspectedWithin = 15s;
// A time of leaving may be this late.
constexpr Date kLatestDeparture = 30'000;
constexpr size_t kMostDue = 4096;
constexpr Duration kSpacing = 100ms;
constexpr int kBurst = 20;

}  // namespace

void Witness::look_around(Instant now) {
  note_listings(now);
  if (now > awake_at_ + kLongestLapse) woke_at_ = now;
  if (now > awake_at_ + kGuestsGoWithin) {
    for (const GuestMember& guest : mesh_.guests()) {
      if (guest.host == mesh_.self().run) guests_unheard_since_.try_emplace(guest.run, awake_at_);
    }
  }
  awake_at_ = now;
  // With nobody listed there is nobody to be wrong about.
  if (!mesh_.linked().empty() || mesh_.members().empty()) {
    if (now > std::exchange(in_company_at_, now) + kLongestLapse) out_of_touch_at_ = now;
  }
  if (now > in_company_at_ + kLongestLapse || woke_at_ == now) out_of_touch_at_ = now;
  if (out_of_touch_at_ == now || now > out_of_touch_at_ + kDoubtLasts) return heard_since_.clear();
  for (const Peer peer : mesh_.linked()) {
    if (mesh_.link(peer).confirmed_at > out_of_touch_at_) heard_since_.insert(mesh_.member(peer).run);
  }
}

void Witness::note_listings(Instant now) {
  for (const Peer peer : mesh_.members()) {
    if (index(peer) >= listings_.size()) listings_.resize(index(peer) + 1);
    Listing& listing = listings_[index(peer)];
    const RunTag run = mesh_.member(peer).run;
    if (listing.run != run) listing = {run, now};
    listing.has_answered |=
        mesh_.link(peer).confirmed_at > listing.since || now > listing.since + kDoubtLasts;
    listing.is_real |= mesh_.link(peer).up || now > listing.since + kDoubtLasts;
  }
}

std::optional<Instant> Witness::merely_listed_since(RunTag node) const {
  const std::optional<Peer> peer = mesh_.find(node);
  if (peer && mesh_.is_stale(*peer)) return woke_at_;
  if (!peer || mesh_.link(*peer).up) return std::nullopt;
  if (index(*peer) >= listings_.size() || listings_[index(*peer)].run != node) return awake_at_;
  const Listing& listing = listings_[index(*peer)];
  return listing.is_real ? std::nullopt : std::optional{listing.since};
}

// An old announcement, from a laptop that wakes or from a cheat, lists a run that ended long ago until the
// mesh gives it up again. So does a chair who admits one that has died at the door. That is not when it left.
bool Witness::may_be_ghost(Instant missed, Date today, const Member& gone) {
  const auto listing = std::ranges::find(listings_, gone.run, &Listing::run);
  const Listing listed = listing == listings_.end() ? Listing{} : std::exchange(*listing, {});
  const Entry* visit = log_.find({kTopic<Visit>, gone.id, static_cast<uint32_t>(gone.run)});
  if (!visit) return false;
  // It may have crashed before this node first heard of it.
  const bool is_new = listed.run != gone.run || missed < listed.since + kSuspectedWithin;
  if (is_new && !listed.has_answered && visit->as<Visit>()->arrived + kLatestDeparture < today) return true;
  const Date left = end_of(log_, *visit);
  if (left == 0) return !listed.is_real && visit->as<Visit>()->arrived + kForgottenAfter < today;
  // One who is back after long begins another visit, unless it goes again too soon.
  return !listed.has_answered || left + kLongestAbsence < today;
}

void Witness::see_go(Instant now, Date today, Duration missed_for, const Member& gone) {
  // The mesh waits long before it gives somebody up, and longest for a speaker.
  const Date missed_at = today - std::min(today, static_cast<Date>(missed_for / 1ms));
  if (may_be_ghost(now - missed_for, missed_at, gone)) return;
  if (now <= out_of_touch_at_ + kDoubtLasts && !heard_since_.contains(gone.run)) return;
  const size_t turn = rank_for(gone.id) == 0 ? 0 : 1;
  const Instant due = now + static_cast<int>(turn) * kStandInAfter;
  note(due, {{gone.id, gone.run, missed_at}, gone.id, turn});
  for (const GuestMember& guest : mesh_.guests()) {
    if (guest.host == gone.run) note(due, {{guest.id, guest.run, missed_at}, gone.id, turn});
  }
}

size_t Witness::rank_for(const PeerId& gone) const {
  Present nodes;
  for (const Peer peer : mesh_.members()) nodes.push_back(&mesh_.member(peer));
  return rank_as_witness(mesh_.self().id, gone, nodes);
}

void Witness::hear_guest(Instant now, RunTag guest) {
  if (now > woke_at_ + kBacklogLasts && now <= awake_at_ + kLongestLapse) guests_unheard_since_.erase(guest);
}

void Witness::see_guests_go(Instant now, Date today, const std::vector<GuestMember>& staying) {
  for (const GuestMember& guest : mesh_.guests()) {
    if (std::ranges::binary_search(staying, guest.run, {}, &GuestMember::run)) continue;
    if (guest.host == mesh_.self().run) {
      const auto unheard = guests_unheard_since_.extract(guest.run);
      const Date ago = unheard ? static_cast<Date>((now - unheard.mapped()) / 1ms) : 0;
      note(now, {{guest.id, guest.run, today - std::min(today, ago)}});
    } else if (now > out_of_touch_at_ + kDoubtAboutGuestsLasts &&
               contains(staying, guest.id, &GuestMember::id)) {
      // It has turned to another host, and the last may never say so.
      note(now + kStandInAfter, {{guest.id, guest.run, today}, guest.id, 1});
    }
  }
}

void Witness::note(Instant due, const Seen& seen) {
  if (due_.size() < kMostDue) due_.emplace(due, seen);
}

std::optional<Departure> Witness::poll(Instant now) {
  while (!due_.empty() && due_.begin()->first <= now && writing_.has(now)) {
    Seen seen = due_.extract(due_.begin()).mapped();
    if (!is_wanted(seen)) continue;
    // It moves up as those before it go.
    if (seen.turn > 0 && rank_for(seen.node) > seen.turn) {
      ++seen.turn;
      note(now + kStandInAfter, seen);
      continue;
    }
    writing_.spend(now, kSpacing, kBurst * kSpacing);
    return seen.departure;
  }
  return std::nullopt;
}

bool Witness::is_wanted(const Seen& seen) const {
  const Departure& own = seen.departure;
  const Entry* visit = log_.find({kTopic<Visit>, own.who, static_cast<uint32_t>(own.run)});
  if (!visit || visit->as<Visit>()->left != 0 || mesh_.find(own.run)) return false;
  if (seen.turn == 0) return true;
  return !mesh_.guest(own.run) && std::ranges::none_of(log_.all<Departure>(), [&](const Entry& other) {
    return ends(other, *visit) && other.as<Departure>()->time + kSameDeparture >= own.time;
  });
}

}  // namespace tidemesh::meeting
