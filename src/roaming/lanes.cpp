#include "roaming/lanes.h"

#include <algorithm>

#include "base/rate.h"

namespace tidemesh::roaming {
namespace {

constexpr Duration kPingGap = 85ms;
// A ping waits behind whatever a closed window holds back. This allows for one that is lost.
constexpr Duration kStalledAfter = 320ms;
constexpr Duration kDeadAfter = 2500ms;
constexpr int kMostDoublings = 4;
// The path is then down, and frames would fill the main line's window, which its pings need to restart it.
constexpr Duration kMainLineDownAfter = 150ms;
// A larger message could close every window, and speech would wait a round trip. So it leaves one lane alone.
constexpr size_t kLargeBytes = 8000;
constexpr size_t kFewestForLarge = 3;
// What the least window carries over 40 ms.
constexpr Rate kLeastRate = Rate::from_kbps(950);

}  // namespace

std::vector<Command> Lanes::tick(Instant now, Terms terms, std::span<const Instant, kMost> answered_at) {
  terms_ = terms;
  const bool is_due = now >= pinged_at_ + kPingGap;
  if (is_due) pinged_at_ = now;
  std::vector<Command> commands;
  for (DoorId id = 0; id < kMost; ++id) {
    Lane& lane = lanes_[id];
    lane.answered_at = lane.is_dialled ? answered_at[id] : kLongAgo;
    if (lane.answered_at > lane.dialled_at) lane.failures = 0;
    const Instant dead_at = std::max(lane.answered_at, lane.dialled_at) + kDeadAfter * (1 << lane.failures);
    if (lane.is_dialled && (id >= terms.lanes || now > dead_at)) {
      lane = {.failures = std::min(lane.failures + 1, kMostDoublings)};
      commands.push_back({Command::Kind::close, id});
    } else if (!lane.is_dialled && id < terms.lanes) {
      lane = {true, now, kLongAgo, lane.failures};
      commands.push_back({Command::Kind::dial, id});
    } else if (lane.is_dialled && is_due) {
      commands.push_back({Command::Kind::ping, id});
    }
  }
  return commands;
}

std::vector<Lanes::Symbol> Lanes::cut(Instant now, ByteView message, Duration silence) {
  std::vector<Symbol> symbols;
  const std::vector<DoorId> lanes = lanes_for(now, message.size(), silence);
  for (Bytes& bytes : sender_.cut(message, terms_.loss)) {
    // Never two in a row by one lane, or a symbol could share a packet with its repair.
    const DoorId id = lanes.empty() ? kMainLine : lanes[symbols.size() % lanes.size()];
    if (id != kMainLine)
      lanes_[id].free_at =
          std::max(lanes_[id].free_at, now) + kLeastRate.time_for(static_cast<double>(bytes.size()));
    symbols.push_back({id, std::move(bytes)});
  }
  return symbols;
}

std::vector<DoorId> Lanes::lanes_for(Instant now, size_t bytes, Duration silence) const {
  const Duration patience = silence > kMainLineDownAfter ? kDeadAfter : kStalledAfter;
  std::vector<DoorId> ids;
  for (DoorId id = 0; id < kMost; ++id) {
    if (now < lanes_[id].answered_at + patience) ids.push_back(id);
  }
  std::ranges::sort(ids, {}, [&](DoorId id) { return std::pair{lanes_[id].free_at, id}; });
  if (bytes > kLargeBytes && ids.size() > kFewestForLarge) ids.pop_back();
  return ids;
}

}  // namespace tidemesh::roaming
