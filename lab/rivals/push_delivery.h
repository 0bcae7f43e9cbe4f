#pragma once

#include "base/periodic.h"
#include "rivals/asking.h"
#include "rivals/children.h"
#include "rivals/parents.h"

namespace tidemesh::lab {

// What the rivals have in common: a node takes each stream from its parents, and pushes it to its children.
// They run on Tidemesh's own links, uplink, coding and playout, so a comparison is one of shapes alone.
// They live only in the simulator, and trust every member.
class PushDelivery final : public Delivery {
 public:
  PushDelivery(const DeliveryContext& context, Rules rules, Instant now);

  void set_watched(Instant now, std::span<const StreamId> streams) override;
  void publish(Instant now, StreamId id, FrameNumber number, const PlainFrame& plain) override;

  void handle_payload(Instant now, Instant arrived, Peer from, ByteView payload) override;
  void handle_gone(Peer peer) override;
  void handle_timeout(Instant now) override;
  Instant next_wake() const override { return std::min(tending_.next(), asking_.next_wake()); }

 private:
  Stream* obtain(StreamId id);
  bool handle_record(Instant now, Peer from, Reader& in);
  void handle_note(Instant now, Peer from, const Note& note);
  bool absorb(Instant now, Peer from, const Symbol& symbol, ByteView record);
  void deliver(Instant now, Stream& stream, const Frame& frame, const ClockInterval& clock);
  void tend(Instant now);
  Rate promised() const;

  const DeliveryContext context_;
  const Rules rules_;
  Random random_;
  Parents parents_{context_, rules_, random_};
  Children children_{context_, rules_, random_};
  Asking asking_{context_, rules_};

  FlatMap<StreamId, Stream> streams_;
  Periodic tending_;
  Periodic reviewing_;
  Bytes scratch_;
};

}  // namespace tidemesh::lab
