#pragma once

#include <optional>

#include "base/time.h"

namespace tidemesh::media {

// Says when a feed can vouch that it has handed in all of its sound. A sender accounts for its time by its
// packets, and for its end by a goodbye. One that only stops may have ended, crashed or hung, and nothing
// here guesses which. A value with no clock or socket.
class FeedTally {
 public:
  // A busy program hands its packets over in bursts, but their own times are exact.
  static constexpr Duration kShortestHole = 500ms;

  // `time` is by that sender's clock. Gives the hole that this packet shows before it, if any.
  Duration hear(Instant now, uint32_t sender, Duration time, Duration length);
  void note_goodbye(uint32_t sender);
  // Call it after each packet, and several times a second. If a tally is due: whether all since the last is
  // accounted for.
  std::optional<bool> poll(Instant now);
  // It has sent nothing for a while, and no goodbye.
  bool is_stalled(Instant now) const;

 private:
  std::optional<uint32_t> sender_;  // who owes more sound, or a goodbye
  Duration next_time_{};
  Instant heard_at_ = kLongAgo;
  Instant tallied_at_ = kLongAgo;
  bool has_news_ = false;
  bool is_whole_ = true;
};

}  // namespace tidemesh::media
