#pragma once

#include <optional>
#include <string>
#include <vector>

#include "record/record.h"

namespace tidemesh::lab {

// How near a run came to breaking promise 2.
//
// A frame is late only if a clock is wrong, the path is lopsided, and the frame comes in its last moment. So
// this supposes the last of every frame. Where no path is more lopsided than is usual, it supposes that each
// is that lopsided too, and so sees a wrong clock in any run.
struct Margin {
  Duration least{};  // from a `play_by` to its frame's true deadline. Below zero, that could have been late.
  std::string where;
};

class MarginGauge {
 public:
  void add(PeerIndex receiver, const PlayFrame& frame, Duration true_play_by) {
    frames_.push_back({receiver, frame.stream, frame.number, true_play_by});
  }
  // Nothing if there were no frames.
  std::optional<Margin> read(const Record& record) const;

 private:
  struct Frame {
    PeerIndex receiver;
    StreamId stream;
    FrameNumber number;
    Duration play_by;
  };

  std::vector<Frame> frames_;
};

}  // namespace tidemesh::lab
