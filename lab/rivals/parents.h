#pragma once

#include "relay/delivery.h"
#include "rivals/rules.h"

namespace tidemesh::lab {

// The child's side: finds parents for a stream, keeps them, and learns the source's clock from them.
class Parents {
 public:
  Parents(const DeliveryContext& context, const Rules& rules, Random& random)
      : context_(context), rules_(rules), random_(random) {}

  // Every 100 ms or so.
  void tend(Instant now, Stream& stream);
  // Every few seconds: if frames are being missed, lets go of the parent whose symbols come latest.
  void review(Instant now, Stream& stream);
  void handle_answer(Instant now, Peer from, Stream& stream, const Answer& answer);
  void release_all(Instant now, Stream& stream);

 private:
  void tend_slot(Instant now, Stream& stream, uint8_t slot);
  void release(Instant now, Stream& stream, size_t slot);

  const DeliveryContext& context_;
  const Rules& rules_;
  Random& random_;
};

}  // namespace tidemesh::lab
