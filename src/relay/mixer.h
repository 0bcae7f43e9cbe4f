#pragma once

#include <deque>
#include <map>

#include "receive/stream_frames.h"
#include "relay/delivery.h"
#include "route/wards.h"

namespace tidemesh {

// Makes a guardian's mixes, from a sliding window of frames for each ward. Each mix holds every frame that
// its ward could still play, so a frame is in several, and no frame ever waits for another.
class Mixer {
 public:
  Mixer(const DeliveryContext& context, const Wards& wards, const FlatMap<StreamId, StreamFrames>& streams)
      : context_(context), wards_(wards), streams_(streams), random_(context.seed + 2) {}

  // Call when a frame is done.
  void add(Instant now, const FrameSlot& slot);
  void forget(Peer peer) { windows_.erase(peer); }

 private:
  struct Entry {
    StreamId stream;
    FrameNumber number;
    Instant expires;
  };
  struct Window {
    std::deque<Entry> entries;
    Instant due = kLongAgo;
  };

  void send(Instant now, const Wards::Ward& ward, Window& window);

  const DeliveryContext& context_;
  const Wards& wards_;
  const FlatMap<StreamId, StreamFrames>& streams_;
  Random random_;
  std::map<Peer, Window> windows_;
};

}  // namespace tidemesh
