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
// By then somebody who had a link has spoken, as a rule.
constexpr size_t kTurnsBeforeHearsay = 3;
// Watchers of one departure are this close. An older word is of an earlier absence.
constexpr Date kSameDeparture = 15'000;
// A time of leaving may be this late. As a rule the mesh misses a run sooner, whether it dies or is listed
// dead.
constexpr Duration kMissedWithin = 30s;
constexpr size_t kListingsInATurn = 64;
constexpr size_t kMostDue = 4096;
constexpr Duration kSpacing = 500ms;
constexpr int kBurst = 10;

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
  const Instant answered_at = mesh_.link(peer).confirmed_at;
  if (answered_at > listing.since) listing.answered_at = std::max(listing.answered_at, answered_at);
}

void Watcher::note_listings(Instant now) {
  const std::span<const Peer> members = mesh_.members();
  for (size_t left = std::min(members.size(), kListingsInATurn); left > 0; --left)
    see_come(now, members[next_listing_++ % members.size()]);
}

void Watcher::see_go(HistoryMoment at, const MeshEvent& event) {
  const Member& gone = mesh_.member(event.peer);
  // The mesh waits long before it gives somebody up, and longest for a speaker.
  const Instant missed = at.now - event.missed_for;
  see_come(at.now, event.peer);
  const Listing listed = std::exchange(listings_[index(event.peer)], {});
  if (at.now <= out_of_touch_at_ + kDoubtLasts && !heard_since_.contains(gone.run)) return;
  note(at.now, {{gone.id, gone.run, at.date_of(missed), mesh_.is_outsider(event.peer)},
                missed <= listed.answered_at + kMissedWithin,
                missed >= std::max(listed.since, out_of_touch_at_) + kMissedWithin});
}

// The next by key is first. The run's successor knows nothing of how it ended. Of those before this node,
// about as large a share had a link to that run as have one to this node.
size_t Watcher::turn_for(const Seen& seen) const {
  const PeerId& gone = seen.heard.who;
  const auto distance = [&](const PeerId& id) { return std::pair{id < gone, id}; };
  const auto rank = static_cast<size_t>(std::ranges::count_if(mesh_.members(), [&](Peer peer) {
    const PeerId& other = mesh_.member(peer).id;
    return other != gone && distance(other) < distance(mesh_.self().id);
  }));
  if (!seen.has_answered) return rank + kTurnsBeforeHearsay;
  return rank == 0 ? 0 : (rank * mesh_.linked().size() + mesh_.members().size() / 2) / mesh_.members().size();
}

void Watcher::note(Instant due, const Seen& seen) {
  if (due_.size() < kMostDue) due_.emplace(due, seen);
}

std::optional<LastHeard> Watcher::poll(Instant now) {
  LastHeard word;
  while (!due_.empty() && due_.begin()->first <= now && writing_.has(now) &&
         word.runs.size() < LastHeard::kMostRuns) {
    const std::optional<Witness> witness = weigh(due_.begin()->second);
    if (witness && word.witness && witness != word.witness) break;
    Seen seen = due_.extract(due_.begin()).mapped();
    if (!witness) continue;
    // It moves up as those before it go.
    if (turn_for(seen) > seen.turn) {
      ++seen.turn;
      note(now + kStandInAfter, seen);
      continue;
    }
    word.witness = witness;
    word.runs.push_back(seen.heard);
  }
  if (word.runs.empty()) return std::nullopt;
  writing_.spend(now, kSpacing, kBurst * kSpacing);
  return word;
}

// To be listed is no sign of life. A run that ended long ago is listed again by a laptop that wakes, a cut
// that heals, a cheat, or a newcomer at its address, until the mesh has given it up once more.
std::optional<Witness> Watcher::weigh(const Seen& seen) const {
  const Attendance::Run* run = attendance_.find(seen.heard.who, seen.heard.run);
  const Date arrived = run ? run->open_since() : 0;
  if (arrived == 0 || mesh_.find(seen.heard.run)) return std::nullopt;
  const Date until = seen.heard.until;
  if (const Date told = run ? run->seen_to_go() : 0; told != 0) {
    // One who is back after long begins another visit, unless it goes again too soon.
    const bool is_news = (seen.turn == 0 || told + kSameDeparture < until) && until <= told + kLongestAbsence;
    if (!seen.has_answered || !is_news) return std::nullopt;
  }
  if (seen.has_answered || until <= arrived + kMissedWithin / 1ms) return Witness::link;
  return seen.was_long_listed ? std::optional{Witness::hearsay} : std::nullopt;
}

}  // namespace tidemesh::meeting
