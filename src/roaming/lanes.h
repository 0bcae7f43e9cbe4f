#pragma once

#include <span>

#include "coding/stripe.h"
#include "roaming/reading.h"

namespace tidemesh::roaming {

// Spreads what a guest sends over further connections to its host. At 2% loss a browser's congestion window
// falls to about four packets, which a camera overruns, but each connection has a window of its own.
class Lanes {
 public:
  // Whatever a host asks for. With the camera's target and the limit on repair, this bounds their sum.
  static constexpr size_t kMost = 6;
  // In place of a lane: the guest's first connection.
  static constexpr DoorId kMainLine = kMost;

  // What the host has last said.
  struct Terms {
    size_t lanes = 0;
    double loss = stripe::Receiver::kUsualLoss;
  };
  // `answered_at` is of each lane's last pong, or kLongAgo. It orders only dials, closings and pings.
  std::vector<Command> tick(Instant now, Terms terms, std::span<const Instant, kMost> answered_at);

  struct Symbol {
    DoorId lane;
    Bytes bytes;
  };
  // `silence` is the main line's.
  std::vector<Symbol> cut(Instant now, ByteView message, Duration silence);

 private:
  struct Lane {
    bool is_dialled = false;
    Instant dialled_at = kLongAgo;
    Instant answered_at = kLongAgo;
    int failures = 0;            // in a row
    Instant free_at = kLongAgo;  // of what it has been given, at a guess
  };

  // The least busy first.
  std::vector<DoorId> lanes_for(Instant now, size_t bytes, Duration silence) const;

  Terms terms_;
  std::array<Lane, kMost> lanes_;
  stripe::Sender sender_;
  Instant pinged_at_ = kLongAgo;
};

}  // namespace tidemesh::roaming
