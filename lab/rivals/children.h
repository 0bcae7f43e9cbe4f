#pragma once

#include "relay/delivery.h"
#include "rivals/rules.h"

namespace tidemesh::lab {

// The parent's side: takes on as many children as its upload can feed, and pushes each its share.
class Children {
 public:
  Children(const DeliveryContext& context, const Rules& rules, Random& random)
      : context_(context), rules_(rules), random_(random) {}

  // `promised` is the cost of all this node's children, over all streams.
  void handle_adopt(Instant now, Peer from, Stream& stream, const Adopt& adopt, Rate promised);
  void handle_release(Peer from, Stream& stream, const Release& release) const;
  void drop_silent(Instant now, Stream& stream) const;
  Rate cost_per_child(const Stream& stream) const;

  // One generation's rank has risen from `rank_before`: by the symbol in `record`, or at the source, to full.
  void push(Instant now, const Stream& stream, Frame& frame, size_t generation, size_t rank_before,
            ByteView record);
  void handle_ask(Instant now, Peer from, Frame& frame, const Ask& ask);

 private:
  double spares_for(const Stream& stream, const Child& child) const;
  Instant enqueue(Instant now, Parcel parcel);

  const DeliveryContext& context_;
  const Rules& rules_;
  Random& random_;
  Instant busy_until_ = kLongAgo;  // the uplink, by what has been given to it here
};

}  // namespace tidemesh::lab
