#pragma once

#include <functional>

#include "base/periodic.h"
#include "meeting/meeting.h"
#include "overview/digest.h"
#include "overview/tree.h"
#include "relay/delivery.h"

namespace tidemesh::overview {

// Adds what this node knows of its own people to what the members below it in the tree have said, and passes
// the sum up. The root gives it to the chairs. All of it is repeated and expires, so nothing is acknowledged.
class Collector {
 public:
  Collector(const DeliveryContext& context, Delivery& delivery, const meeting::Meeting& meeting, Instant now);
  Collector(const Collector&) = delete;

  // This node, its person and its guests.
  void set_own(Digest own);
  void handle_gone(Peer peer);
  // It asks for no wake-up of its own. Call it at least ten times a second.
  void handle_timeout(Instant now);

  // The whole meeting, if there is a chair at this node.
  Digest whole() const;
  uint64_t bytes_sent() const { return bytes_sent_; }
  uint64_t bytes_received() const { return bytes_received_; }

 private:
  using Sender = Digest::Sender;
  struct Heard {
    Digest digest;
    Instant at;
  };

  bool handle_record(Instant now, Peer from, Reader& in);
  void expire(Instant now);
  void review_recipients(Instant now);
  Digest sum() const;
  void send(Instant now, Peer to, const Digest& digest, Duration may_wait);

  const DeliveryContext context_;
  const meeting::Meeting& meeting_;
  bool is_carried_;
  Tree tree_;
  Periodic review_;
  Digest own_{.regions = {Region{}}};
  std::map<Peer, Heard> heard_;
  std::vector<Peer> recipients_;  // the parent, or at the root the chairs' nodes
  std::vector<Peer> former_;
  Digest sent_;
  bool may_have_news_ = false;
  bool sent_news_ = false;
  Instant sent_at_ = kLongAgo;
  Allowance allowance_;
  uint64_t bytes_sent_ = 0;
  uint64_t bytes_received_ = 0;
};

}  // namespace tidemesh::overview
