#pragma once

#include "control/redundancy.h"
#include "receive/stream_frames.h"
#include "relay/delivery.h"
#include "relay/flow_sender.h"
#include "relay/mixer.h"
#include "route/router.h"

namespace tidemesh {

// The sending side of a source, a gateway and a relay: pushes symbols to subscribers, adds their parity,
// answers requests for repair, and passes on what other distributors hand it.
class Distributor {
 public:
  Distributor(const DeliveryContext& context, Router& router, Mixer& mixer);

  FlowSender& flow() { return flow_; }
  const FlowSender& flow() const { return flow_; }

  // A symbol has raised the rank of a frame that is still arriving: it goes on at once, without waiting.
  void push_symbol(Instant now, const StreamRoute& route, FrameSlot& slot, Symbol symbol);
  // The frame is done: sends what its subscribers still lack, and answers the requests held for it.
  void finish_frame(Instant now, const StreamRoute& route, FrameSlot& slot);

  void handle_ask(Instant now, Peer from, const StreamRoute& route, FrameSlot& slot, const Ask& ask);
  // Sends a new subscriber the frames that it lost with its last upstream, as far as they can still be
  // played.
  void catch_up(Instant now, const Subscriber& subscriber, const StreamRoute& route, StreamFrames& frames);
  // As a relay: passes another distributor's symbol to the seats that it names.
  void forward(Instant now, Instant arrived, Peer distributor, const Forward& order);

 private:
  struct Outgoing {
    SharedBytes record;
    size_t generation;
    Parcel::Purpose purpose;
  };

  void push(Instant now, const StreamRoute& route, FrameSlot& slot, const Outgoing& symbol);
  void push_over_lan(Instant now, const StreamRoute& route, FrameSlot& slot);
  void push_parity(Instant now, const StreamRoute& route, FrameSlot& slot, size_t generation);
  void address_all(const StreamRoute& route, const FrameSlot& slot);
  void repair(Instant now, Peer to, const StreamRoute& route, FrameSlot& slot, const Ask& ask);
  size_t symbols_owed(Instant now, const StreamRoute& route, const FrameSlot& slot, Peer to,
                      size_t generation, const Ask& ask);
  bool has_room_for_spares(Instant now, const StreamRoute& route, const Subscriber& subscriber) const;
  size_t afford(Instant now, const StreamRoute& route, const FrameSlot& slot, const Subscriber& subscriber,
                size_t spares);
  size_t spares_for(Instant now, const FrameSlot& slot, const Subscriber& subscriber,
                    const Ledger::Outlook& sent) const;
  double worth_of(Instant now, const Recourse& recourse, const FrameSlot& slot,
                  const Subscriber& subscriber) const;
  bool may_send(Instant now, const FrameSlot& slot) const;
  Instant last_playable(const FrameSlot& slot) const;
  Instant leave_by(Instant now, Instant due, Duration path, Duration onward, Track track) const;

  const DeliveryContext& context_;
  Router& router_;
  Mixer& mixer_;
  FlowSender flow_{context_, router_};
  Random random_;

  std::vector<const Subscriber*> addressees_;
  std::vector<size_t> spares_;
};

}  // namespace tidemesh
