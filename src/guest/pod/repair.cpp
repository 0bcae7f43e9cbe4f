#include <algorithm>

#include "guest/pod/host.h"

// What a relay was to bring and has not, the host sends itself. So a closed tab, a hung link and a relay that
// forges or swallows are all just losses, until they are no longer chosen.
namespace tidemesh::pod {
namespace {

constexpr Duration kRepairRound = 8ms;
// At 2% loss on each of two hops, that is one copy in 16,000.
constexpr int kMissesThatRest = 3;
// The way through a relay and back.
constexpr Duration kHoldupShowsWithin = 50ms;
constexpr Duration kRest = 300ms;
// When more than this is overdue, most is only late, as behind this node's own burst. Repair would lengthen
// that until nothing came, so it then waits for as long as it safely can.
constexpr double kEarlyRepairsForACopy = 0.15;
constexpr double kMostEarlyRepairs = 32;
// These settle where one copy in fifteen is overdue, which is more than two hops lose.
constexpr Duration kSoonerForACopy = 5us;
constexpr Duration kLaterForAMiss = 70us;
constexpr Duration kMostLateness = 30ms;

}  // namespace

void Host::note_queue(Instant now, Duration queue) {
  queue_ = queue;
  while (!holdups_.empty() && holdups_.back().second <= queue) holdups_.pop_back();
  while (!holdups_.empty() && holdups_.front().first < now) holdups_.pop_front();
  holdups_.emplace_back(now + queue + kHoldupShowsWithin, queue);
}

void Host::note_line(GuestId id, Duration queue) {
  if (const auto found = guests_.find(id); found != guests_.end()) found->second.queue = queue;
}

// What most of them have met is on this node's own line.
void Host::review_lines(Instant now) {
  std::vector<Duration> queues;
  for (const auto& [id, guest] : guests_) {
    if (guest.queue) queues.push_back(*guest.queue);
  }
  std::ranges::sort(queues);
  for (auto& [id, guest] : guests_) {
    if (const auto queue = std::exchange(guest.queue, std::nullopt))
      guest.line.note_queue(now, *queue - queues[queues.size() / 3]);
  }
}

Duration Host::held_up(Instant now) const {
  const auto longest = std::ranges::find_if(holdups_, [&](const auto& each) { return each.first >= now; });
  return longest == holdups_.end() ? 0ms : longest->second;
}

void Host::take_receipt(Instant now, Guest& guest, const Receipt& receipt) {
  std::erase_if(guest.awaited, [&](const Copy& copy) {
    const auto back = static_cast<uint16_t>(receipt.newest - copy.number);
    const bool came = back < 64 && (receipt.came >> back & 1) != 0;
    if (came) note_fate(now, guest, copy, true);
    if (came) early_repairs_ = std::min(early_repairs_ + kEarlyRepairsForACopy, kMostEarlyRepairs);
    return came;
  });
  guest.silent_until = kLongAgo;
  repair(now, guest, 0ms);
}

// For those whose receipts have stopped. One may only have been lost.
void Host::handle_timeout(Instant now) {
  if (now < repair_at_) return;
  repair_at_ = kNever;
  for (auto& [id, guest] : guests_) {
    repair(now, guest, 2 * kReceiptGap);
    if (!guest.awaited.empty()) repair_at_ = now + kRepairRound;
  }
}

void Host::repair(Instant now, Guest& guest, Duration patience) {
  const Instant due_by = now - guest.seat.rtt / 2 - kDueMargin - lateness_ - held_up(now);
  std::erase_if(guest.awaited, [&](const Copy& copy) {
    const bool is_last_chance = now + kRepairRound + guest.seat.rtt > copy.expires;
    const bool is_unheard = patience > 0ms && copy.due <= due_by - patience;
    if (copy.due > due_by || (patience > 0ms && !is_unheard && (!is_last_chance || copy.spares)))
      return false;
    if (is_unheard) guest.silent_until = now + kRest;
    const bool may_wait = now + 2 * kRepairRound + guest.seat.rtt < copy.expires;
    if (may_wait && early_repairs_ < 1) return false;
    early_repairs_ -= may_wait;
    note_fate(now, guest, copy, false);
    if (copy.spares && *copy.spares > 0) {
      --*copy.spares;
    } else if (now + guest.seat.rtt <= copy.expires) {
      output_.push_back({guest.seat.id, copy.record, copy.expires, /*urgent=*/true, Output::Kind::spare});
    }
    return true;
  });
}

void Host::note_fate(Instant now, const Guest& guest, const Copy& copy, bool came) {
  const auto found = guests_.find(copy.relay);
  if (found == guests_.end() || !guest.pod || found->second.pod != guest.pod) return;
  Guest& relay = found->second;
  if (now >= guest.silent_until) {
    relay.line.note_copy(came);
    // Waiting longer for a thin line would hide its queue, and call for spares that lengthen it.
    const Duration step = came || relay.line.is_thin() ? -kSoonerForACopy : kLaterForAMiss;
    lateness_ = std::clamp(lateness_ + step, Duration{}, kMostLateness);
  }
  Way& way = relay.ways[guest.place];
  // Those that were under way together count as one.
  if (came || now >= way.rests_until) way.misses = came ? 0 : way.misses + 1;
  if (way.misses >= kMissesThatRest && now >= way.rests_until) way.rests_until = now + kRest;
}

}  // namespace tidemesh::pod
