#pragma once

#include <optional>
#include <vector>

#include "mesh/mesh.h"
#include "playout/playout.h"
#include "wire/frame_seal.h"

namespace tidemesh {

// Reports as missed the speech that comes before the first frame that this node hears of a member, or after
// the last. A gap in the numbers shows all the rest. See journal/bug-recorder-in-a-short-cut.md.
class UnheardSpeech {
 public:
  UnheardSpeech(const Mesh& mesh, Playout& playout) : mesh_(mesh), playout_(playout) {}

  void handle(Instant now, const MeshEvent& event);
  // Call before a member's speech frame is offered to the playout.
  void note_frame(Peer source, FrameNumber number, Instant sent_at, Duration since_previous);

 private:
  struct Speaker {
    Instant listed_at;
    FrameNumber next = 0;  // the first number that is not accounted for
    // It was speaking when this node came, and nothing says how far it had got.
    bool came_midway = false;
  };

  const Mesh& mesh_;
  Playout& playout_;
  std::vector<std::optional<Speaker>> speakers_;  // by peer
};

}  // namespace tidemesh
