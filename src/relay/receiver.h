#pragma once

#include "receive/stream_frames.h"
#include "receive/unchecked.h"
#include "relay/delivery.h"
#include "relay/distributor.h"
#include "relay/repair.h"

namespace tidemesh {

// The receiving side: gathers symbols into frames, and checks each against its source's signature. Only a
// frame that has passed is delivered, or says anything about the frames around it.
class Receiver {
 public:
  Receiver(const DeliveryContext& context, Distributor& distributor, Repair& repair, Router& router)
      : context_(context), distributor_(distributor), repair_(repair), router_(router) {}

  // Returns whether the symbol raised a rank.
  bool absorb(Instant now, Instant arrived, Sender from, StreamRoute& route, StreamFrames& frames,
              const Symbol& symbol);
  // A frame that was worked out from mixes. If it is false, nobody can tell which of them made it so.
  void absorb_unmixed(Instant now, StreamRoute& route, StreamFrames& frames, FrameHeader header,
                      ByteView symbols);
  // Drops what is past its deadline.
  void expire(Instant now, const StreamRoute& route, StreamFrames& frames);
  // See LossWeight.
  float weigh_losses(Instant now, const StreamRoute& route, StreamFrames& frames);
  // Of the last few hundred frames of all streams, whatever the cause.
  double share_missed() const { return share_missed_; }
  // Whether a symbol is dropped unread, and not passed on, because this node is far behind. Speech never is.
  bool is_backlog(Instant now, Instant arrived, const Symbol& symbol) const;

 private:
  // A frame's time on this host's clock, as its header claims it.
  struct Dating {
    ClockInterval clock;
    Instant sent_at;
    bool current = false;
  };

  std::optional<Dating> date(Instant now, const StreamRoute& route, const FrameHeader& header) const;
  // False if it fails its seal.
  bool absorb_whole(Instant now, StreamRoute& route, StreamFrames& frames, Assembly whole,
                    const Dating& dating);
  std::optional<PlainFrame> check(StreamFrames& frames, const Assembly& assembly, const Dating& dating);
  void accept(Instant now, StreamRoute& route, StreamFrames& frames, FrameSlot& slot, PlainFrame frame,
              const Dating& dating);
  void pass_on(Instant now, const StreamRoute& route, StreamFrames& frames, FrameSlot& slot);
  void settle(Instant now, StreamRoute& route, StreamFrames& frames, FrameSlot& slot, Assembly& passed);
  // `knew`: what it sent is enough to show that it knew of the fault.
  void blame(Instant now, StreamRoute& route, const StreamFrames& frames, Sender sender, bool knew);
  bool may_be_needed(const StreamRoute& route) const;

  const DeliveryContext& context_;
  Distributor& distributor_;
  Repair& repair_;
  Router& router_;
  Bytes scratch_;
  double share_missed_ = 0;
  LossWeight loss_weight_ = LossWeight::of_viewer();
};

}  // namespace tidemesh
