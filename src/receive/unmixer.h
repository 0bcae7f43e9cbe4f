#pragma once

#include "base/status.h"
#include "receive/stream_frames.h"

namespace tidemesh {

// A ward's decoder. It takes the frames that it has out of each mix, and solves what is left of all the
// mixes together with what has come of the frames that it lacks.
class Unmixer {
 public:
  Unmixer(Counters& counters, const FlatMap<StreamId, StreamFrames>& streams)
      : counters_(counters), streams_(streams) {}

  // `seats` are as the guardians were told.
  void add(Instant now, Peer from, const Mix& mix, std::span<const StreamId> seats);
  // Call when a symbol has raised a frame's rank.
  void notice(StreamId stream, FrameNumber number);

  struct Found {
    FrameHeader header;  // after a gap in its stream, only the low byte of its number is sure
    Bytes symbols;       // end to end
  };
  // The frames that can now be worked out. Call after either of the above.
  std::vector<Found> solve();

  void drop_older_than(Instant time);
  void forget(Peer peer);

 private:
  struct Name {
    StreamId stream;
    FrameNumber number;
    size_t symbols;

    bool operator==(const Name&) const = default;
  };
  struct Part {
    Name name;
    Coefficients weights;
  };
  struct Held {
    Peer from;
    Instant since;
    std::vector<Part> parts;
    Bytes sum;
  };
  class System;

  bool may_mean_others(const Mix& mix, std::span<const StreamId> seats);
  void take_out_known_parts(Held& mix) const;
  void take_out(const Name& name, const Found& found);
  void retire_if(const auto& spent);

  Counters& counters_;
  const FlatMap<StreamId, StreamFrames>& streams_;
  std::vector<Held> mixes_;
  std::vector<std::vector<StreamId>> seatings_;  // the last few, the latest last
  bool news_ = false;
  size_t ranks_raised_ = 0;  // by mixes that have yet to be counted
};

}  // namespace tidemesh
