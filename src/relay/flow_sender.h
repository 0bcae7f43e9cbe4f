#pragma once

#include "flow/outflow.h"
#include "flow/packer.h"
#include "flow/tree.h"
#include "receive/stream_frames.h"
#include "relay/delivery.h"
#include "relay/flow_links.h"
#include "route/router.h"

namespace tidemesh {

// This node's own flow, as a gateway: what goes into it, and the tree that it runs down.
class FlowSender {
 public:
  FlowSender(const DeliveryContext& context, Router& router);

  // Whether that frame's symbols go into the flow.
  bool carries(const StreamRoute& route, const FrameSlot& slot) const;
  // Whether the viewer gets all that does.
  bool reaches(Peer viewer) const { return index(viewer) < ways_.size() && ways_[index(viewer)].has_value(); }
  // Sends a symbol of a frame that it carries(), and enters in the frame's ledger when it should arrive.
  void send(Instant now, const StreamRoute& route, FrameSlot& slot, ByteView record, size_t generation);

  void handle_nack(Instant now, Peer from, const flow::Nack& nack);
  // A request for a frame that is done here. It counts against the flow if that should have brought it.
  void handle_ask(Instant now, Peer from, const StreamRoute& route, const FrameSlot& slot);
  void forget(Peer peer);
  // Call whenever the router has had its turn.
  void review(Instant now);
  void handle_timeout(Instant now);
  Instant next_wake() const { return std::min(packer_.close_at(), outflow_.next_wake()); }

 private:
  struct Way {
    Duration path;
    float loss;
  };

  void flush(Instant now);
  void emit(Instant now, const flow::Held& bundle);
  void follow_tree(Instant now);
  void set_children();

  const DeliveryContext& context_;
  Router& router_;
  flow::Lineup lineup_;
  flow::Tree tree_;
  flow::Packer packer_;
  flow::Outflow outflow_;
  std::vector<std::optional<Way>> ways_;  // by peer, for those who have a place
  bool has_viewers_ = false;
  Instant review_at_ = kLongAgo;
  FlowPost post_{context_.uplink};
};

}  // namespace tidemesh
