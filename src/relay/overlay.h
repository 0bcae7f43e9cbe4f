#pragma once

#include "base/periodic.h"
#include "receive/unmixer.h"
#include "relay/delivery.h"
#include "relay/distributor.h"
#include "relay/flow_receiver.h"
#include "relay/fragments.h"
#include "relay/receiver.h"
#include "relay/repair.h"
#include "route/router.h"

namespace tidemesh {

// Tidemesh's own delivery. It joins the router, which says who sends what to whom, to the parts that move
// the symbols.
class Overlay : public Delivery {
 public:
  Overlay(const DeliveryContext& context, Instant now);

  void set_watched(Instant now, std::span<const StreamId> streams) override;
  void publish(Instant now, StreamId stream, FrameNumber number, const PlainFrame& frame) override;

  void handle_payload(Instant now, Instant arrived, Peer from, ByteView payload) override;
  void expect_turn() const override;
  void handle_gone(Peer peer) override;
  void handle_timeout(Instant now) override;
  Instant next_wake() const override {
    return std::min({router_.next_wake(), next_ask_, distributor_.flow().next_wake(), flows_.next_wake()});
  }

  void follow_deadline() override { router_.set_deadline(usable(context_.deadline)); }
  void request_key_frame(Instant now, StreamId stream) override;
  bool poll_key_request(Track own) override {
    return router_.poll_key_request(stream_of(context_.mesh.self().run, own));
  }
  void leave(Instant now) override;
  bool handed_over() const override { return router_.handed_over(); }

  void set_rate(Track own, Rate following, RateRange range) override;
  RateLimit rate_limit() const override;
  std::optional<Rate> rate_of(StreamId stream) const override;
  void set_layers(StreamId stream, uint8_t layers) override;
  std::optional<double> room() const override { return router_.fair_rates().room(); }
  double share_missed() const override { return receiver_.share_missed(); }
  void set_ration(double share) override { router_.set_ration(share); }

  void set_guests(StreamId stream, size_t count, Duration lead) override;
  void publish_for_guest(Instant now, StreamId stream, FrameNumber number, const PlainFrame& frame) override;
  bool poll_guests_key_request(StreamId stream) override { return router_.poll_key_request(stream); }
  void begin_for_guest(Instant now, Instant sent_at, const Symbol& symbol) override;
  RateLimit steer_guests_camera(StreamId stream, Rate following, RateRange range) override;

  bool carry_digests(DigestHandler handler) override {
    handle_digest_ = std::move(handler);
    return true;
  }
  bool carry_keys(KeyCarrier& keys) override {
    keys_ = &keys;
    return true;
  }
  const StreamRoute* route_of(StreamId stream) const override { return router_.route(stream); }

  StreamState diagnose(Instant now, StreamId stream) const override;
  std::optional<FrameSpan> speech_due(Instant now, StreamId stream) const override;
  void explain_deadline(Instant now, StreamId stream, StreamStatus& status) const override;
  size_t streams_relayed() const override;

 private:
  Duration time_needed(Instant now, const StreamRoute& route) const;
  bool handle_record(Instant now, Instant arrived, Peer from, Reader& in);
  bool handle_fragment(Instant now, Instant arrived, Peer from, Reader& in);
  bool handle_flow_record(Instant now, Instant arrived, Peer from, Reader& in);
  void handle_message(Instant now, Peer from, Message message);
  void handle_symbol(Instant now, Instant arrived, Peer from, const Symbol& symbol, bool forwarded);
  void unmix(Instant now);
  void handle_ask(Instant now, Peer from, const Ask& ask);
  StreamFrames& frames_of(const StreamRoute& route);
  void ask_for_repairs(Instant now);
  void deal_out_downlink(Instant now);
  void tidy(Instant now);
  void post_letters(Instant now);

  const DeliveryContext context_;
  Router router_;
  FlatMap<StreamId, StreamFrames> frames_;
  Mixer mixer_{context_, router_.wards(), frames_};
  FlowReceiver flows_;
  Distributor distributor_{context_, router_, mixer_};
  Repair repair_{context_};
  Receiver receiver_{context_, distributor_, repair_, router_};
  Unmixer unmixer_{context_.counters, frames_};
  Reassembler reassembler_;
  KeyCarrier* keys_ = nullptr;
  DigestHandler handle_digest_;
  size_t media_in_payload_ = 0;  // records, so far
  Instant next_ask_ = kNever;
  Periodic tidying_;
  Bytes record_;
};

}  // namespace tidemesh
