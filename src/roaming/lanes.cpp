#include "roaming/lanes.h"

namespace tidemesh::roaming {
namespace {

constexpr Duration kPingGap = 85ms;
// A ping waits behind whatever a closed window holds back. This allows for one that is lost.
constexpr Duration kStalledAfter = 320ms;
constexpr Duration kDeadAfter = 2500ms;
constexpr int kMostDoublings = 4;
// The path is then down, and frames would fill the main line's window, which its pings need to restart it.
constexpr Duration kMainLineDownAfter = 150ms;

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
  for (Bytes& bytes : sender_.cut(message, terms_.loss))
    symbols.push_back({next_lane(now, silence), std::move(bytes)});
  return symbols;
}

DoorId Lanes::next_lane(Instant now, Duration silence) {
  const Duration patience = silence > kMainLineDownAfter ? kDeadAfter : kStalledAfter;
  for (size_t tried = 0; tried < kMost; ++tried) {
    turn_ = (turn_ + 1) % kMost;
    if (now < lanes_[turn_].answered_at + patience) return turn_;
  }
  return kMainLine;
}

}  // namespace tidemesh::roaming
