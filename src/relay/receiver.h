#pragma once

#include "relay/delivery.h"
#include "relay/distributor.h"
#include "relay/repair.h"
#include "relay/stream_frames.h"
#include "relay/tail_price.h"

namespace tidemesh {

// The receiving side: gathers symbols into frames, checks each against its seal, and finds out who spoilt
// one that fails.
class Receiver {
 public:
  Receiver(const DeliveryContext& context, Distributor& distributor, Repair& repair, Router& router)
      : context_(context), distributor_(distributor), repair_(repair), router_(router) {}

  // Returns whether the symbol raised a rank.
  bool absorb(Instant now, Instant arrived, Peer from, StreamRoute& route, StreamFrames& frames,
              const Symbol& symbol);
  // Drops what is past its deadline.
  void expire(Instant now, StreamFrames& frames);
  void forget(Peer peer) { strikes_.erase(peer); }

 private:
  struct Strikes {
    int count = 0;
    Instant latest = kLongAgo;
  };

  FrameSlot* slot_for(Peer from, const StreamRoute& route, StreamFrames& frames, const Symbol& symbol,
                      Instant sent_at);
  void finish(Instant now, StreamRoute& route, StreamFrames& frames, FrameSlot& slot,
              const ClockOffset& clock);
  void spoil(StreamFrames& frames, FrameSlot& slot);
  void accuse(Instant now, const StreamRoute& route, Peer peer);
  bool may_be_needed(const StreamRoute& route) const;

  const DeliveryContext& context_;
  Distributor& distributor_;
  Repair& repair_;
  Router& router_;
  std::map<Peer, Strikes> strikes_;
  TailPrice tail_price_{context_.deadline};
  Bytes scratch_;
};

}  // namespace tidemesh
