#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/frame.h"
#include "base/status.h"
#include "scenario/cast.h"

namespace tidemesh::lab {

// Every time in a record is true time, as a Duration since the scenario began. Every list is in time order.

// The end of something that was still going on when the scenario ended.
inline constexpr Duration kOpenEnded = kNever.time_since_epoch();

struct Span {
  Duration from{};
  Duration to = kOpenEnded;  // exclusive

  bool operator==(const Span&) const = default;
  bool contains(Duration at) const { return from <= at && at < to; }
};

// Covers a frame's bytes, what was said about it and whose it is, so a change to any of them shows.
uint64_t frame_hash(const PeerId& source, const FrameInfo& info, ByteView data);

// A frame handed to a source's node. One that the node refused is recorded too, and nobody can play it.
struct SentFrame {
  Duration at{};
  StreamId stream{};
  std::optional<FrameNumber> number;  // nothing if the node refused it
  uint64_t hash = 0;
  uint32_t bytes = 0;
  bool key = false;

  bool operator==(const SentFrame&) const = default;
};

// A frame that the client library handed to the application, at the library's own clock reading.
struct PlayedFrame {
  PlayedFrame(Duration played_at, StreamId of, FrameNumber numbered, uint64_t hashed = 0)
      : at(played_at), stream(of), number(numbered & INT32_MAX), hash(hashed) {}

  Duration at;
  StreamId stream : 33;  // packed, since there are tens of millions
  FrameNumber number : 31;
  uint64_t hash;

  bool operator==(const PlayedFrame&) const = default;
};

// Frames `first` to `last` inclusive, reported missed by the node or by the client library.
struct MissedRange {
  Duration at{};
  StreamId stream{};
  FrameNumber first = 0;
  FrameNumber last = 0;

  bool operator==(const MissedRange&) const = default;
};

// The target in force from `at`. Record one whenever the camera starts, and each that the node gives after.
struct TargetChange {
  Duration at{};
  Rate rate;

  bool operator==(const TargetChange&) const = default;
};

// The cameras that the user watches from `at`. Record one at every start too. Speech is always heard.
struct WatchChange {
  Duration at{};
  bool all = false;
  std::vector<PeerIndex> cameras;  // unless `all`
  std::vector<PeerIndex> small;    // those of them whose thumbnail is watched instead of their video

  bool operator==(const WatchChange&) const = default;
};

// The last mile in force from `at`, and the cap that the node has been told, or will be when it next starts.
// Record one whenever a `set`, a `bulk` or its undoing touches the peer. Before the first, the cast's values
// hold.
struct LinkChange {
  Duration at{};
  LinkSpec link;
  std::optional<Rate> told_cap;
};

// The node's own totals since its run began: the only thing here that is taken on its word. Sample about
// once a second, and at least at the end of the warm-up and at the end of each run.
struct CounterSample {
  Duration at{};
  Counters counters;
};

// What the operating system says of a real process. Sample as for counters.
struct ProcessSample {
  Duration at{};
  Duration cpu{};  // user and system, since this run began
  uint64_t peak_rss_bytes = 0;
  Duration kernel{};     // the part of `cpu` that is the system's
  Duration core_wait{};  // of its main thread, as is the next
  Duration disk_wait{};

  bool operator==(const ProcessSample&) const = default;
};

// Bytes offered to an uplink, in slots short enough to slide a 1 s window over.
struct OfferedBytes {
  static constexpr Duration kSlot = 5ms;

  std::vector<uint32_t> slots;

  bool operator==(const OfferedBytes&) const = default;
  // `bytes` counts the whole IP packet, before any queue or loss. `at` is not negative, and in any order.
  void add(Duration at, size_t bytes) {
    const auto slot = static_cast<size_t>(at / kSlot);
    if (slot >= slots.size()) slots.resize(slot + 1);
    slots[slot] += static_cast<uint32_t>(bytes);
  }
  // Over the slots that begin in `span`.
  uint64_t total(Span span) const;
};

// All that was seen at one peer, over all its runs. It shares nothing with any other peer's log, and its
// members share nothing with each other, so each may be filled by its own thread without a lock.
struct PeerLog {
  std::vector<Span> runs;     // from each start to the crash or the order to leave
  std::vector<Span> cameras;  // while its camera was on; never outside a run
  std::vector<WatchChange> watches;
  std::vector<LinkChange> links;
  std::vector<TargetChange> targets;
  std::vector<SentFrame> sent;     // of all its tracks
  std::deque<PlayedFrame> played;  // tens of millions in all, so it must grow without copying
  std::vector<MissedRange> missed;
  OfferedBytes offered;  // but for those that stay in its site
  OfferedBytes inbound;  // what was offered to the downlink for it
  std::vector<CounterSample> counters;
  std::vector<ProcessSample> process;
  std::vector<Span> file_waits;  // until the scenario's file was sent, or had come
  uint8_t room = 0;              // by the chair's orders, while the scenario's rooms were open
};

}  // namespace tidemesh::lab
