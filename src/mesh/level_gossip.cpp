#include "mesh/level_gossip.h"

namespace tidemesh {
namespace {

constexpr size_t kMostUnread = 32;  // a node takes each as it comes
// Twice what an honest origin sends, since they may bunch up on the way.
constexpr Duration kLeastSpacing = SpeechLevels::kSpacing / 2;

}  // namespace

Bytes LevelGossip::signed_part(const SpeechLevels& levels) const {
  const Key meeting = derive_key(self_.meeting(), "tidemesh 1 speech levels");
  Bytes text{meeting.begin(), meeting.end()};
  Writer{text}.bytes(encode(SpeechLevels{levels.origin, levels.version, levels.voices, {}}));
  return text;
}

void LevelGossip::publish(Instant now, std::vector<SpeechLevel> voices) {
  SpeechLevels levels{self_.run(), ++version_, std::move(voices), {}};
  levels.signature = self_.identity().sign(signed_part(levels));
  spread(now, std::move(levels), std::nullopt);
}

void LevelGossip::handle(Instant now, Peer from, SpeechLevels levels) {
  const std::optional<Peer> peer = directory_.find(levels.origin);
  if (!peer || links_.is_outsider(*peer)) return;
  Origin& origin = origins_[*peer];
  if (levels.version <= origin.version || !origin.allowance.has(now)) return;
  if (!is_signed_by(directory_.member(*peer).id, signed_part(levels), levels.signature)) {
    ++counters_.bad_messages;
    return;
  }
  origin.version = levels.version;
  origin.allowance.spend(now, kLeastSpacing);
  spread(now, std::move(levels), from);
}

void LevelGossip::spread(Instant now, SpeechLevels levels, std::optional<Peer> from) {
  gossip_.push(now, encode(levels), from);
  if (unread_.size() < kMostUnread) unread_.push_back(std::move(levels));
}

std::optional<SpeechLevels> LevelGossip::poll() {
  if (unread_.empty()) return std::nullopt;
  SpeechLevels levels = std::move(unread_.front());
  unread_.pop_front();
  return levels;
}

}  // namespace tidemesh
