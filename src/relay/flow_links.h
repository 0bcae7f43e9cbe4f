#pragma once

#include "flow/outflow.h"
#include "relay/uplink.h"

// How a flow meets the links and the uplink, alike at a gateway and at a relay.
namespace tidemesh {

// What a viewer typically takes off the usable deadline for its clock.
inline constexpr Duration kUsualDoubt = 4ms;

// A viewer that has no children.
flow::Outflow::Child child_on_link(const Mesh& mesh, Peer peer);

Harm price_of_combinations(Uplink& uplink);

struct FlowTerms {
  Rate following;  // as in Bundle
  bool from_gateway = false;
  Duration lag{};  // by which it gives way to other work
};

// Queues what a flow sends so that it leaves in order: a bundle that was overtaken would be asked for.
class FlowPost {
 public:
  explicit FlowPost(Uplink& uplink) : uplink_(uplink) {}

  std::vector<flow::Outflow::Send>& sends() { return sends_; }
  // Leaves sends() empty.
  void post(Instant now, const FlowTerms& terms);

 private:
  Uplink& uplink_;
  std::vector<flow::Outflow::Send> sends_;
  Instant last_turn_ = kLongAgo;
};

}  // namespace tidemesh
