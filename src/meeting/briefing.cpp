#include "meeting/briefing.h"

#include <ranges>

#include "meeting/admission.h"
#include "meeting/floor.h"

namespace tidemesh::meeting {
namespace {

using Priority = Outbox::Priority;

constexpr Duration kShowEvery = 500ms;  // as often as logs are compared
constexpr Duration kBarriersRepeatedFor = 10s;
constexpr size_t kMostRepeated = 4;
constexpr Duration kShowBarrierEvery = 1s;  // it is twice as long as the summary
// One lights the sign, but a newcomer may have yet to hear of its author.
constexpr size_t kMostRecordersShown = 4;
constexpr size_t kGoodbyesAtOnce = 24;       // they take half of the shortest queue
constexpr size_t kMostGoodbyesSeen = 16384;  // a log keeps fewer
// Of those at the door who are on no roll, and so could pass only by a late badge.
constexpr size_t kMostGoodbyesSought = 8;

}  // namespace

void Briefing::note_barrier(Instant now, EntryId name) {
  if (barriers_.size() == kMostRepeated) barriers_.pop_front();
  barriers_.emplace_back(name, now);
}

void Briefing::note(Peer from, const Summary& theirs) {
  contacts_[from].is_behind = !theirs.caught_up && theirs.hashes[0] != log_.hash(Section::orders);
  contacts_[from].is_catching_up = !theirs.caught_up;
  contacts_[from].is_blank = theirs.holdings[0].entries == 0;
}

// A node takes part as soon as it has the orders, and a large meeting's signals take seconds more. Nobody is
// to be recorded unawares meanwhile, so these go ahead of the answer that lets it in.
void Briefing::show_recorders(Instant now, Peer to) {
  if (now < contacts_[to].shown_recorders_at + kShowEvery) return;
  contacts_[to].shown_recorders_at = now;
  size_t shown = 0;
  for (const Entry& entry : log_.all<Signal>()) {
    const Signal::Kind kind = entry.as<Signal>()->kind;
    if (kind != Signal::Kind::recording && kind != Signal::Kind::streaming) continue;
    const Member* recorder = mesh_.participant(entry.author);
    if (!recorder || !signal_of(log_, *recorder, kind)) continue;
    outbox_.send(to, Pushed{entry}, Priority::order);
    if (kind == Signal::Kind::recording && ++shown == kMostRecordersShown) return;
  }
}

// Nor is anybody to be served meanwhile whom the door's roll has as in, and only their own goodbye keeps out.
std::vector<const Entry*> Briefing::deciding_goodbyes() {
  if (door_mode(log_) == DoorMode::open) return {};
  const std::pair hashes{log_.hash(Section::orders), log_.hash(Section::badges)};
  if (std::exchange(leavers_as_of_, hashes) != hashes) {
    leavers_.clear();
    for (const Entry* closing : log_.orders().live(kDoor)) {
      if (closing->as<Closing>() == nullptr) continue;
      for (const RollRow* row : rows_of_leavers(log_, *closing)) leavers_.push_back(row->name);
    }
  }
  std::set<Fingerprint> names{leavers_.begin(), leavers_.end()};
  for (const Peer outsider : mesh_.outsiders() | std::views::take(kMostGoodbyesSought))
    names.insert(veil_of(log_.key(), mesh_.member(outsider).id));
  std::vector<const Entry*> goodbyes;
  for (const Fingerprint& name : names) {
    if (const Entry* goodbye = log_.badges().goodbye_of(name)) goodbyes.push_back(goodbye);
  }
  return goodbyes;
}

// They take turns for as long as that member asks, so one that was lost comes again.
void Briefing::show_goodbyes(Instant now, Peer to) {
  Contact& other = contacts_[to];
  if (now < other.shown_goodbyes_at + kShowEvery) return;
  other.shown_goodbyes_at = now;
  const std::vector<const Entry*> goodbyes = deciding_goodbyes();
  for (size_t left = std::min(goodbyes.size(), kGoodbyesAtOnce); left > 0; --left, ++other.goodbyes_shown) {
    if (!outbox_.send(to, Fetched{*goodbyes[other.goodbyes_shown % goodbyes.size()]}, Priority::order))
      return;
  }
}

void Briefing::note_goodbye(Peer from, const Entry& goodbye) {
  if (contacts_[from].seen.size() < kMostGoodbyesSeen) contacts_[from].seen.insert(goodbye.author);
}

// It is serving, and may have missed the push. A comparison takes several letters, and at an overrun door
// each of them waits or is dropped.
void Briefing::repeat_barriers(Instant now, Peer to) {
  if (now < contacts_[to].repeated_at + kShowEvery / 2) return;
  contacts_[to].repeated_at = now;
  for (const auto& [name, came_at] : barriers_) {
    const Entry* order = log_.orders().find(name);
    if (order && now < came_at + kBarriersRepeatedFor) outbox_.repeat_order(to, *order);
  }
}

// A summary only claims that there are more orders, and a comparison takes several letters. So one that keeps
// somebody out goes with it, to a member who is catching up. They take turns, the latest first.
void Briefing::show_barrier(Instant now, Peer to) {
  Contact& other = contacts_[to];
  if (other.is_blank || !other.is_behind || now < other.shown_barrier_at + kShowBarrierEvery) return;
  other.shown_barrier_at = now;
  std::vector<const Entry*> barriers = barriers_in_force(log_);
  if (barriers.empty()) return;
  std::ranges::sort(barriers, std::greater{}, &Entry::order);
  const Entry& order = *barriers[other.barriers_shown++ % std::min(barriers.size(), kMostRepeated)];
  outbox_.send(to, Fetched{order}, Priority::order);
  if (order.as<Closing>())
    outbox_.send(to, Aged::of(order, outbox_.ages().age(now, order.id)), Priority::order);
}

}  // namespace tidemesh::meeting
