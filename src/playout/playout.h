#pragma once

#include <deque>

#include "base/flat_map.h"
#include "base/frame.h"
#include "playout/sequencer.h"

namespace tidemesh {

// Puts decoded frames in order, holds each only while an earlier one could still be played, and
// accounts for every frame that it skips.
class Playout {
 public:
  // Appends PlayFrame and MissedFrames to `events`. Plays nothing that may have been sent before `now`,
  // which an earlier run of this node could have played.
  Playout(std::deque<Event>& events, Duration deadline, Instant now);

  void set_deadline(Duration deadline) { deadline_ = deadline; }

  // A watch begins with the first frame offered and lasts until stop(). A later run of the same source
  // and track takes over from an earlier one for good. Frames may come in any order, late, or twice.
  // `since_previous` tells when the frame before this one falls due. A watch that this frame would begin
  // begins at `earlier` instead, if that is given.
  void offer(Instant now, PlayFrame frame, Duration since_previous, std::optional<FrameNumber> earlier = {});
  // This frame is not coming, so nothing should wait for it: its layer was shed.
  void skip(Instant now, StreamId stream, FrameNumber number);
  // Drops what is held. If the watch is taken up again, the frames in between are reported as missed.
  void stop(StreamId stream);
  // The same, but what follows is not meant for this node, and so is not missed.
  void end_watch(Instant now, StreamId stream);
  // Reports the numbers from `first` and below `end` as missed, if no frame of the stream has been offered.
  void miss_start(const PeerId& source, StreamId stream, FrameNumber first, FrameNumber end);
  // The stream has stopped short of `end`. Reports all that has not come since its last frame as missed.
  void miss_end(Instant now, const PeerId& source, StreamId stream, FrameNumber end);

  void handle_timeout(Instant now);
  void expect_turn() const { runs_.prefetch_keys(); }
  Instant next_wake() const { return wake_; }

  using Tally = Sequencer::Tally;
  Tally tally(StreamId stream) const;

 private:
  struct Run {
    Sequencer sequencer;
    Instant first_offered_at;  // every frame of an earlier run was sent before this
  };

  Sequencer* sequencer_for(Instant now, const PlayFrame& frame);
  // Of the same source and track.
  Run* run_like(const PlayFrame& frame) const;
  void forget_stalest();
  void forget(const Run& run);
  void update_wake();

  std::deque<Event>& events_;
  Duration deadline_;
  Instant remembers_from_;  // a frame sent earlier may have been played without this object knowing
  Instant wake_ = kNever;
  FlatMap<StreamId, Run> runs_;      // the latest run of each source and track
  std::vector<Sequencer*> holding_;  // the few that hold a frame
};

}  // namespace tidemesh
