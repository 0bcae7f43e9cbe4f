#pragma once

#include <span>

#include "base/flat_map.h"
#include "base/ids.h"
#include "base/rate.h"

namespace tidemesh {

// What a downlink carries, and what has come over it: see Inflow.
struct DownlinkReading {
  Rate capacity;
  uint64_t total_bytes = 0;
  Duration full_for{};
};

// Nobody is sent more than their line carries. Only the receiver sees all of its senders, so it takes what
// must come off the line's rate, and deals out the rest for spares: to voices, then to mixes, then to
// cameras. All else that comes counts as needed, a doubled stream, a repair or a probe too, and so leaves
// less for spares. See journal/downlink-budget.md.
class DownlinkBudget {
 public:
  // A stream that this node takes.
  struct Claim {
    StreamId stream;
    double weight;  // cameras share in proportion to these, and so do voices; zero for a silent one
  };

  // Each as it arrives, counted as an IP packet.
  void on_spare(StreamId stream, size_t packet_bytes);
  void on_mix(size_t packet_bytes) { mixes_.bytes += packet_bytes; }
  // Call about ten times a second.
  void update(Instant now, const DownlinkReading& line, std::span<const Claim> claims);

  // The most that the sender of a stream may spend on its spares, and that all guardians together may.
  Rate grant(StreamId stream) const;
  Rate grant_for_mixes() const { return mixes_.grant; }
  // Whether so much more would fit, if the spares gave way.
  bool has_room_for(Rate more) const { return more <= room_; }
  // Frames are likelier to be late in this node's own queue than to be lost.
  bool is_crowded() const;
  // When the line last had a queue that did not drain. All grants were then taken back.
  Instant overflowed_at() const { return overflowed_at_; }

 private:
  struct Account {
    StreamId stream{};
    size_t bytes = 0;  // since the last update
    Rate used{};
    Rate grant{};
  };

  void measure(Duration elapsed, const DownlinkReading& line);
  // Each returns what it leaves.
  Rate deal_to_voices(std::span<const Claim> claims, Rate budget);
  Rate deal_to_mixes(Rate budget);
  void deal_to_cameras(std::span<const Claim> claims, Rate budget);

  FlatMap<StreamId, Account> accounts_;
  Account mixes_;
  Rate newcomers_grant_;
  Instant updated_at_ = kLongAgo;
  uint64_t total_bytes_ = 0;
  Rate needed_;
  Rate room_;
  double usual_queue_ms_ = 0;
  Instant overflowed_at_ = kLongAgo;
};

}  // namespace tidemesh
