#pragma once

#include "media/cadence.h"

namespace tidemesh::media {

// Finds the speech that the program behind a feed fails to send while it is still there. A value with no
// clock or socket, for one run of that program.
class StalledFeed {
 public:
  // `time` is by the feed's own clock. Gives how much that shows to be missing before this packet.
  Duration hear(Instant now, Duration time, double level, Duration length);
  // The program does not hang, so its sound may have ended. If that comes back, the hole still counts.
  void note_picture(Instant now) { picture_at_ = now; }
  // kNever if the feed may rightly say no more.
  Instant overdue_at() const;
  // For how long it has sent nothing, since the last call.
  Duration take_overdue(Instant now);

 private:
  bool may_pause() const { return !cadence_.is_in_mid_word() && !cadence_.sends_its_pauses(); }

  Cadence cadence_{kOpusSender};
  Instant counted_until_ = kLongAgo;
  Instant picture_at_ = kLongAgo;
  Duration next_time_{};
  Duration counted_{};  // since the last packet
};

}  // namespace tidemesh::media
