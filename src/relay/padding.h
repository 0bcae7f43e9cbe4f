#pragma once

#include "mesh/mesh.h"

namespace tidemesh {

// The datagrams that say nothing, with which the gauges test whether a link has grown.
class Padding {
 public:
  explicit Padding(Mesh& mesh) : mesh_(mesh) {}

  // Whether the payload was padding, or a request for some.
  bool handle_payload(Instant now, Peer from, ByteView payload);

  // To test the uplink: full datagrams that carry no timing, spread over several neighbours so that no one
  // downlink is the limit, and then a small timed one to each of those. They must leave back to back.
  void start_train(Instant now, size_t datagrams, Rate capacity);
  // When the rest of the train must leave, whatever the pace.
  Instant train_due() const { return full_left_ > 0 ? kLongAgo : timed_left_ > 0 ? tail_at_ : kNever; }
  bool poll_train(Instant now, Datagram& out);

  // To test the downlink: asks the nearest few for that many full datagrams between them.
  void ask_for(size_t datagrams);
  // Those requests, and the answers to others'. They keep to the pace.
  bool has_transmit() const { return !to_ask_.empty() || owed_ > 0; }
  bool poll_transmit(Instant now, Datagram& out);

 private:
  std::span<const Peer> candidates(size_t fewest_neighbours) const;
  void take_turns(std::span<const Peer> among, size_t count, std::vector<Peer>& chosen);

  Mesh& mesh_;
  std::vector<Peer> train_peers_;
  size_t full_left_ = 0;
  size_t timed_left_ = 0;
  Instant tail_at_;
  size_t turn_ = 0;

  std::vector<Peer> to_ask_;
  uint8_t asked_of_each_ = 0;
  Peer owed_to_{};
  size_t owed_ = 0;
  Instant obliging_from_ = kLongAgo;
};

}  // namespace tidemesh
