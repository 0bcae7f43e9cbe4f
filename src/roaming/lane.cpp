#include "roaming/lane.h"

#include <algorithm>

namespace tidemesh::roaming {
namespace {

constexpr Duration kPingGap = 85ms;
// Three pings in a row can be lost, or their pongs, about once in half an hour at 2% loss.
constexpr Duration kStalledAfter = 420ms;
constexpr Duration kDeadAfter = 2500ms;
constexpr int kTripsInAHandshake = 7;
constexpr int kMostDoublings = 4;
// The path is then down, and frames would fill the main line's window, which its pings need to restart it.
constexpr Duration kMainLineDownAfter = 150ms;

}  // namespace

Duration Lane::dead_after() const { return kDeadAfter + kTripsInAHandshake * extension_; }

Lane::Step Lane::tick(Instant now, Terms terms, Instant answered_at) {
  terms_ = terms;
  if (!dialled_) {
    if (terms.is_wanted) dialled_ = {now};
    return dialled_ ? Step::dial : Step::none;
  }
  dialled_->answered_at = answered_at;
  if (answered_at > dialled_->at) failures_ = 0;
  if (!terms.is_wanted || now > std::max(answered_at, dialled_->at) + dead_after() * (1 << failures_)) {
    dialled_.reset();
    failures_ = std::min(failures_ + 1, kMostDoublings);
    return Step::close;
  }
  if (now < pinged_at_ + kPingGap) return Step::none;
  pinged_at_ = now;
  return Step::ping;
}

size_t Lane::take_padding(Instant now) {
  if (!dialled_ || dialled_->answered_at == kLongAgo || dialled_->padded_at != kNever) return 0;
  dialled_->padded_at = terms_.padding_packets > 0 ? now : kLongAgo;
  return std::min(terms_.padding_packets, kMostPaddingPackets);
}

size_t Lane::take_load(Instant now, size_t packets) {
  if (!is_usable(now, 0ms)) return 0;
  packets = std::min({packets, kMostPaddingPackets, kMostLoadPackets - dialled_->loads});
  dialled_->loads += packets;
  return packets;
}

// The first pong after the padding shows that it has passed.
bool Lane::is_usable(Instant now, Duration silence) const {
  const Duration patience = silence > kMainLineDownAfter ? dead_after() : kStalledAfter + 2 * extension_;
  return dialled_ && dialled_->answered_at > dialled_->padded_at && now < dialled_->answered_at + patience;
}

}  // namespace tidemesh::roaming
