#pragma once

#include <vector>

#include "director/cue.h"

namespace tidemesh::lab {

// Who watches which cameras.
class Audience {
 public:
  Audience(const Cast& cast, uint64_t seed);

  void set_present(PeerIndex peer, bool present);
  void set_camera(PeerIndex source, bool on);
  // The viewer swaps one camera for another, if there is another.
  void rewatch(PeerIndex peer);
  // To another camera, for a large tile of all who watch it.
  void move_spotlight();

  // Fills every list that is short, and cues each that has changed. Call it once all of a moment's changes
  // are in, so that cameras which start together have their fair chance.
  void settle(std::vector<Cue>& cues);

 private:
  struct Viewer {
    Random random;
    bool present = false;
    bool changed = false;
    std::vector<PeerIndex> cameras;
    std::vector<PeerIndex> pins;  // its own choices for its large tiles
  };

  std::optional<PeerIndex> draw_camera(PeerIndex peer, const std::vector<PeerIndex>& among,
                                       const std::vector<PeerIndex>& but);
  cue::Watching arrange_tiles(PeerIndex peer);

  const Cast& cast_;
  std::vector<Viewer> viewers_;
  std::vector<PeerIndex> cameras_on_;
  Random random_;
  std::vector<PeerIndex> spotlights_;  // each camera that has had it, the latest first
};

}  // namespace tidemesh::lab
