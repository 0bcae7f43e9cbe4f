#include "meeting/keeping/recruiter.h"

#include "base/algorithms.h"
#include "meeting/spreading.h"

namespace tidemesh::meeting {
namespace {

using keepers::Candidate;
using keepers::Rank;

// A look at every member takes about a microsecond for each.
constexpr Duration kSeekEvery = 100ms;
constexpr Duration kSeekingPerMember = 2ms;
constexpr Duration kPollEvery = 300ms;
constexpr Duration kAnswerLasts = 1s;
// One that is not ready by then gives way to others for a while: it may have a year to fetch.
constexpr Duration kCourtedFor = 4s;
constexpr Duration kCourtedOnceIn = 12s;
// A leader sends up to 16 kbit/s, which a satellite line cannot spare.
constexpr Rate kThinnestLine = Rate::from_kbps(250);
// Longer than a call, and shorter than from one day's to the next.
constexpr Date kRegularAfter = 12 * kHour;

}  // namespace

void Recruiter::add(const Entry& entry) {
  if (!entry.as<Attended>() && !entry.as<Visit>()) return;
  Date& first = first_seen_.try_emplace(entry.author, entry.stamp).first->second;
  first = std::min(first, entry.stamp);
}

void Recruiter::note(Instant now, Peer from, const keepers::Response& response) {
  Contact& contact = contacts_[from];
  contact.heard_at = now;
  contact.disk = response.disk;
  contact.fitness = response.fitness;
  const PeerId& id = mesh_.member(from).id;
  response.fitness.is_relay ? void(relays_.insert(id)) : void(relays_.erase(id));
}

Rank Recruiter::rank_of(const PeerId& id, Date today, bool is_relay) const {
  if (log_.is_removed(id)) return Rank::removed;
  if (log_.is_chair(id)) return Rank::chair;
  if (is_relay) return Rank::relay;
  const auto first = first_seen_.find(id);
  return first != first_seen_.end() && first->second + kRegularAfter < today ? Rank::regular : Rank::newcomer;
}

// A keeper that has never paid a visit is a relay, though it has not said so in this run.
Rank Recruiter::rank_of(const keepers::Keeper& keeper, Date today) const {
  const PeerId& id = keeper.id;
  if (id == mesh_.self().id) return rank_of(id, today, own_.is_relay);
  return rank_of(id, today, relays_.contains(id) || (!first_seen_.contains(id) && !mesh_.find(id)));
}

void Recruiter::seek(Instant now, Date today, std::span<const Candidate> keepers) {
  seek_at_ = now + std::max(kSeekEvery, std::ssize(mesh_.members()) * kSeekingPerMember);
  const auto is_present = [&](const PeerId& id) {
    return std::ranges::any_of(
        keepers, [&](const Candidate& each) { return each.keeper.id == id && each.is_present; });
  };
  const bool is_full = std::ranges::count(keepers, true, &Candidate::is_present) == keepers::kMostKeepers;
  const Rank least = is_full ? std::ranges::min(keepers, {}, &Candidate::rank).rank : Rank::removed;
  std::vector<std::tuple<Rank, bool, bool, bool, Rate, Peer>> ranked;
  for (const Peer peer : mesh_.members()) {
    const Member& member = mesh_.member(peer);
    const auto found = contacts_.find(peer);
    const Contact contact = found == contacts_.end() ? Contact{} : found->second;
    const Rank rank =
        rank_of(member.id, today, contact.fitness ? contact.fitness->is_relay : member.relays_only);
    const Duration courted_for = now - contact.courted_since;
    const bool rests = mesh_.members().size() > 2 * keepers::kMostKeepers && courted_for >= kCourtedFor &&
                       courted_for < kCourtedOnceIn;
    const bool is_too_thin = member.strength > Rate{} && member.strength < kThinnestLine;
    if (rank <= least || is_too_thin || rests || is_present(member.id) ||
        (contact.fitness && contact.fitness->is_leaving) || mesh_.is_out_of_touch(now, peer) ||
        !mesh_.could_link(peer))
      continue;
    // Keepers need links to each other, and each costs least where it is open already.
    ranked.emplace_back(rank, member.reach == Reach::open, courted_for < kCourtedFor, mesh_.link(peer).up,
                        member.strength, peer);
  }
  std::ranges::sort(ranked, std::greater{});
  prospects_.clear();
  for (const auto& each : ranked | std::views::take(keepers::kMostKeepers - 1))
    prospects_.push_back(std::get<Peer>(each));
}

std::vector<Peer> Recruiter::take_due(Instant now, Date today, std::span<const Candidate> keepers) {
  if (now >= seek_at_) seek(now, today, keepers);
  std::erase_if(prospects_, [&](Peer peer) { return !contains(mesh_.members(), peer); });
  std::vector<Peer> due;
  for (const Peer peer : prospects_) {
    Contact& contact = contacts_[peer];
    if (now >= contact.courted_since + kCourtedOnceIn) contact.courted_since = now;
    const bool is_new = now < contact.courted_since + kCourtedFor;
    if (now < contact.polled_at + (is_new ? kPollEvery : kAnswerLasts)) continue;
    contact.polled_at = now;
    due.push_back(peer);
  }
  return due;
}

std::vector<Candidate> Recruiter::ready(Instant now, Date today) const {
  std::vector<Candidate> candidates;
  for (const Peer peer : prospects_) {
    const auto found = contacts_.find(peer);
    if (found == contacts_.end() || now >= found->second.heard_at + kAnswerLasts) continue;
    const keepers::Fitness fitness = *found->second.fitness;
    const Member& member = mesh_.member(peer);
    if (fitness.is_caught_up && !fitness.is_leaving) {
      candidates.push_back({{member.id, found->second.disk, 1, is_label(member.name) ? member.name : ""},
                            rank_of(member.id, today, fitness.is_relay),
                            true});
    }
  }
  return candidates;
}

}  // namespace tidemesh::meeting
