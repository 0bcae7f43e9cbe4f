#include "control/size_changes.h"

#include "base/algorithms.h"

namespace tidemesh {
namespace {

// An encoder that ignores requests, as ffmpeg does, usually makes a key frame every 2 s.
constexpr Duration kUsualKeyFrameGap = 2s;
constexpr int kCrossings = 4;  // the subscription, its answer, the request and the key frame
constexpr Duration kLeastPatience = 3s;

}  // namespace

void SizeChanges::follow(Instant now, std::span<const StreamId> before, std::span<const StreamId> after,
                         Duration deadline) {
  const Instant until = now + std::max(kLeastPatience, kUsualKeyFrameGap + kCrossings * deadline);
  for (const StreamId stream : after) {
    if (!is_picture(stream) || contains(before, stream) || !contains(before, other_size(stream))) continue;
    // Whoever changes back before the new size has come still has the old one.
    const auto undone = std::ranges::find(changes_, other_size(stream), &Change::to);
    if (undone == changes_.end() || undone->until < now) changes_.push_back({stream, until});
  }
  std::erase_if(changes_, [&](const Change& change) { return !contains(after, change.to); });
}

bool SizeChanges::awaits_key_frame(StreamId stream, bool key) {
  const auto change = std::ranges::find(changes_, stream, &Change::to);
  if (change == changes_.end()) return false;
  if (key) change->until = kLongAgo;
  return change->until != kLongAgo;
}

bool SizeChanges::expire(Instant now) {
  return std::erase_if(changes_, [&](const Change& change) { return change.until < now; }) > 0;
}

std::vector<StreamId> SizeChanges::old_sizes() const {
  std::vector<StreamId> streams;
  for (const Change& change : changes_) streams.push_back(other_size(change.to));
  return streams;
}

}  // namespace tidemesh
