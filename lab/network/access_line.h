#pragma once

#include <vector>

#include "network/cubic_flow.h"
#include "network/path_loss.h"
#include "scenario/cast.h"

namespace tidemesh::lab {

// One direction of a last mile: its queue, its losses and the file transfers that fill it.
class Bottleneck {
 public:
  void set(Duration now, const LinkSpec& link, Rate rate, size_t transfers);

  // When a packet's last bit has passed, or nothing if it is too large or the queue is full.
  std::optional<Duration> pass(Duration now, size_t packet_bytes) {
    if (!transfers_.empty()) run_transfers(now);
    return packet_bytes <= mtu_ ? queue_.pass(now, packet_bytes, shape_) : std::nullopt;
  }
  bool loses(Duration now, Random& random) {
    return loss_ > 0 && losses_.loses(now, loss_, loss_burst_, random);
  }

 private:
  void run_transfers(Duration until);

  DropTail::Shape shape_;
  DropTail queue_;
  size_t mtu_ = 0;
  double loss_ = 0;
  double loss_burst_ = 1;
  PathLoss losses_;
  std::vector<CubicFlow> transfers_;
};

// The last mile of one peer, or of all the peers of a site.
struct AccessLine {
  Bottleneck up;
  Bottleneck down;

  void set(Duration now, const LinkSpec& link) {
    up.set(now, link, link.up, link.bulk_up);
    down.set(now, link, link.down, link.bulk_down);
  }
};

}  // namespace tidemesh::lab
