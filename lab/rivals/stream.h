#pragma once

#include <map>

#include "receive/assembly.h"
#include "rivals/notes.h"
#include "route/source_clock.h"

namespace tidemesh::lab {

// One of the peers that send this node its share of a stream.
struct Parent {
  std::optional<Peer> peer;
  uint8_t depth = kNoDepth;     // until it has agreed
  Instant heard_at = kLongAgo;  // or when it was chosen
  Instant asked_at = kLongAgo;
  Instant symbol_at = kLongAgo;
  Instant vacant_until = kLongAgo;
  Duration age{};  // of its symbols on arrival, of late
};

struct Child {
  Peer peer;
  uint8_t slot;
  bool relays;
  Instant heard_at;
};

// A frame, from when it is first expected until its deadline.
struct Frame {
  Instant sent_at;  // on this host's clock; a guess until a symbol has come
  std::optional<Assembly> assembly;
  Instant ask_at = kNever;
  int asks = 0;
  std::vector<std::pair<Peer, Instant>> pushes;  // when each symbol for a child should leave the uplink

  bool complete() const { return assembly && assembly->complete(); }
};

// One stream, at a node that sends, relays or watches it.
struct Stream {
  Stream(StreamId stream, std::optional<Peer> from, FrameSeal its_seal)
      : id(stream), source(from), seal(std::move(its_seal)) {}

  std::optional<ClockInterval> clock_at(Instant now) const {
    return source ? clock.at(now) : ClockInterval{};
  }

  const StreamId id;
  const std::optional<Peer> source;  // none if it is this node
  FrameSeal seal;
  SourceClock clock;
  bool watched = false;
  Instant wanted_at = kLongAgo;  // by a would-be child

  std::vector<Parent> parents;  // by slot
  std::vector<Child> children;
  uint8_t depth = source ? kNoDepth : 0;  // one more than the deepest parent's
  bool tried_source = false;

  std::map<FrameNumber, Frame> frames;
  std::optional<FrameNumber> newest_expected;
  Duration age{};  // of frames when they are complete, of late
  // On the wire, without spares. It starts as a usual stream's, and follows what is seen.
  Rate rate = Rate::from_kbps(track_of(id) == Track::video ? 440 : 70);
  size_t recent_bytes = 0;
  int recent_frames = 0;  // complete in time, since the parents were last reviewed
  FrameNumber reviewed_number = 0;
};

}  // namespace tidemesh::lab
