#pragma once

#include "judge/timeline.h"

namespace tidemesh::lab {

// What the network offers one source and one receiver for a while, during which a path joins them both ways.
struct Standing {
  Span span;
  Duration shortest{};
  Duration floor{};
  bool eligible = false;
};

// Every pair's standing over time. It follows from the scenario and the faults, never from the overlay.
class Standings {
 public:
  Standings(const Record& record, const Timeline& timeline, unsigned threads);

  // In order, with gaps where either is not awake or no path joins them.
  const std::vector<Standing>& of(CameraIndex camera, PeerIndex receiver) const {
    return by_camera_[camera][receiver];
  }
  // When a frame handed to the source is scored at the receiver. A change of size breaks no watch.
  Spans scored(CameraIndex camera, PeerIndex receiver, Track track) const;

 private:
  const Record& record_;
  std::vector<std::vector<std::vector<Standing>>> by_camera_;
};

}  // namespace tidemesh::lab
