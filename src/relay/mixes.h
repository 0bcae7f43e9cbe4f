#pragma once

#include <map>

#include "relay/delivery.h"
#include "relay/stream_frames.h"

// Coding across sources. One spare symbol for a two-symbol frame costs half as much again. A mix is the sum
// of the spares of several frames, of any streams, and repairs a loss in whichever of them has one.
namespace tidemesh {

// Sums symbols into the record of one mix.
class MixWriter {
 public:
  // The record of a seeded symbol. A mix holds at most kMaxMixParts.
  void add(ByteView symbol_record);
  size_t parts() const { return parts_; }
  Bytes record() const;

 private:
  uint8_t parts_ = 0;
  Bytes headers_;
  Bytes sum_;
};

// Gathers each subscriber's spares for as long as they can wait. No frame ever waits for another.
class Mixer {
 public:
  explicit Mixer(const DeliveryContext& context) : context_(context) {}

  struct Spare {
    ByteView record;  // a seeded symbol
    float risk;       // that its frame has lost a symbol on the way to this subscriber
    Instant leave_by;
    Instant expires;
  };
  void add(Instant now, Peer to, const Spare& spare);
  void forget(Peer peer) { open_.erase(peer); }

  void handle_timeout(Instant now);
  Instant next_wake() const { return next_wake_; }

 private:
  struct OpenMix {
    MixWriter writer;
    float risk = 0;
    Instant leave_by = kNever;
    Instant expires = kLongAgo;
  };

  void send(Instant now, Peer to, OpenMix& mix);

  const DeliveryContext& context_;
  std::map<Peer, OpenMix> open_;
  Instant next_wake_ = kNever;
};

// Takes the frames that this node has out of the mixes that it gets. What is left of a mix with one unknown
// part is an ordinary symbol.
class Unmixer {
 public:
  Unmixer(Counters& counters, const FlatMap<StreamId, StreamFrames>& streams)
      : counters_(counters), streams_(streams) {}

  void add(Instant now, Peer from, const Mix& mix);

  struct Found {
    Peer from;
    Symbol symbol;  // valid until the next call
  };
  // Call after add(), and whenever a frame is done.
  std::optional<Found> poll();
  void drop_if(const auto& unwanted) {
    std::erase_if(mixes_, [&](const Held& mix) {
      const bool dropped = unwanted(mix.from, mix.since);
      if (dropped) waste(mix);
      return dropped;
    });
  }

 private:
  struct Held {
    Peer from;
    Instant since;
    decltype(Mix::parts) parts;
    Bytes sum;
  };

  const Assembly* frame_of(const Symbol& part) const;
  void take_out_known_parts(Held& mix);
  void waste(const Held& mix);

  Counters& counters_;
  const FlatMap<StreamId, StreamFrames>& streams_;
  std::vector<Held> mixes_;
  Bytes scratch_;
};

}  // namespace tidemesh
