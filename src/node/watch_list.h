#pragma once

#include <vector>

#include "base/frame.h"
#include "mesh/mesh.h"

namespace tidemesh {

// Turns what the user wants, and who has a camera or a microphone on, into a list of streams.
class WatchList {
 public:
  explicit WatchList(const Mesh& mesh) : mesh_(mesh) {}

  void set(Watch watch);
  void handle(const MeshEvent& event);

  // If anything has changed, brings streams() up to date and returns those that have dropped out of it.
  std::optional<std::vector<StreamId>> refresh();
  // Speech first, then cameras in the user's order.
  const std::vector<StreamId>& streams() const { return streams_; }

 private:
  const Mesh& mesh_;
  Watch watch_;
  std::vector<Peer> sources_;  // in the order in which they became known
  std::vector<StreamId> streams_;
  bool stale_ = false;
};

}  // namespace tidemesh
