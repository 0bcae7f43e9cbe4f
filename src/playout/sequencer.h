#pragma once

#include <bitset>
#include <deque>
#include <vector>

#include "base/frame.h"

namespace tidemesh {

// The order of one stream. From the first frame offered, every number is accounted for once and in turn:
// played no later than its play_by, or reported as missed.
class Sequencer {
 public:
  // A held frame is let go at least this long before its play_by, for the client to wake and read it.
  static constexpr Duration kReadAllowance = 3ms;
  // Past either of these it stops waiting. They cover a 5 s deadline for speech, or for video at 6 Mbit/s.
  static constexpr size_t kMaxHeldFrames = 256;
  static constexpr size_t kMaxHeldBytes = 4 << 20;

  struct Tally {
    uint64_t played = 0;
    uint64_t missed = 0;
    uint64_t next = 0;  // the first number that is neither
    Duration delay{};   // typical age on arrival, late frames included
    Instant played_at = kLongAgo;
    Instant offered_at = kLongAgo;
  };

  Sequencer(std::deque<Event>& events, const PlayFrame& first);

  void offer(Instant now, PlayFrame frame, Duration since_previous);
  // The next frame offered waits for this one, unless a watch is under way.
  void begin_at(FrameNumber number);
  void skip(Instant now, FrameNumber number);
  // Drops what is held. The next frame offered waits for nothing.
  void stop();
  // Lets go of the held frames that have waited long enough; or, with flush(), of all.
  void release(Instant now);
  void flush(Instant now);
  // No more frames will come whose number is under `end`.
  void end_before(Instant now, FrameNumber end);

  Instant next_wake() const;
  const PeerId& source() const { return source_; }
  StreamId stream() const { return stream_; }
  const Tally& tally() const { return tally_; }

 private:
  struct Held {
    PlayFrame frame;
    Instant until;  // when the frames before it fall due
  };

  void note_arrival(Instant now, const PlayFrame& frame);
  void hold(PlayFrame frame, Duration since_previous);
  bool waits_for_earlier(FrameNumber number) const;
  bool overfull() const;
  void release_first(Instant now);
  void play(Instant now, PlayFrame frame);
  void miss_until(uint64_t end);
  void advance_to(uint64_t next);

  std::deque<Event>& events_;
  PeerId source_;
  StreamId stream_;
  uint64_t next_;  // wider than a FrameNumber, so that the last one has a successor
  bool watching_ = false;
  std::vector<Held> held_;  // by number
  size_t held_bytes_ = 0;
  // Bit i: frame next_ + i is not coming. Only a real frame moves next_, so a false skip blocks nothing.
  std::bitset<kMaxHeldFrames> skipped_;
  Tally tally_;
};

}  // namespace tidemesh
