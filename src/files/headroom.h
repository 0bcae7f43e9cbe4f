#pragma once

#include "files/seeder.h"
#include "relay/uplink.h"

namespace tidemesh::files {

// What the call leaves of the uplink.
Rate spare_upload(const Mesh& mesh, const Uplink& uplink);

// How many blocks the downlink has room for beside the call.
//
// Nobody tells a node its downlink. But nothing arrives faster than the line carries it, so the busiest
// moments show room that is surely there, and files take a part of that. Their own blocks come in bursts,
// which show more if there is more. A shaper lets bursts through that it will not keep up, so a queue counts
// too.
class DownlinkHeadroom {
 public:
  DownlinkHeadroom(const Mesh& mesh, const Uplink& uplink) : mesh_(mesh), uplink_(uplink) {}

  void on_block() { ++arrived_; }
  // Call in each round, with the queue that blocks have met. Returns how many may be asked for.
  size_t begin_round(Instant now, std::optional<Duration> queue);
  void spend(size_t blocks) {
    credit_ -= static_cast<double>(blocks);
    asked_ += blocks;
  }

 private:
  Rate room() const;

  const Mesh& mesh_;
  const Uplink& uplink_;
  Throttle throttle_{Rate::from_kbps(2000), Rate::from_kbps(20'000)};
  Rate call_;  // all else that arrives
  double credit_ = 0;
  // Since the round began.
  Instant began_at_ = kLongAgo;
  uint64_t bytes_before_ = 0;
  size_t arrived_ = 0;
  size_t asked_ = 0;
};

}  // namespace tidemesh::files
