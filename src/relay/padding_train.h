#pragma once

#include "mesh/mesh.h"

namespace tidemesh {

// Whether a payload is only there to fill a link, and says nothing.
bool is_padding(ByteView payload);

// The datagrams with which the uplink gauge tests the link: full ones that carry no timing, spread over
// several neighbours so that no one downlink is the limit, and then a small timed one to each of those.
class PaddingTrain {
 public:
  explicit PaddingTrain(Mesh& mesh) : mesh_(mesh) {}

  void start(size_t datagrams);
  bool under_way() const { return full_left_ + timed_left_ > 0; }
  bool poll_transmit(Instant now, Datagram& out);

 private:
  Mesh& mesh_;
  std::vector<Peer> peers_;
  size_t full_left_ = 0;
  size_t timed_left_ = 0;
  size_t turn_ = 0;
};

}  // namespace tidemesh
