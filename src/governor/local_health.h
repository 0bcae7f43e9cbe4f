#pragma once

#include "base/rate.h"
#include "governor/standing_waits.h"
#include "governor/strain.h"
#include "governor/tail.h"

namespace tidemesh {

// The one reading of whether this node's own machine keeps up, and of what it gives up if not: remedies, then
// the cameras' rates and frames a second, then tiles. It is absolute, so it holds when every member is late
// together. Nothing here ever drops speech or the node's own frames. See docs/overload.md.
class LocalHealth {
 public:
  // For every datagram, with how long it lay in the socket, and with no bytes if it came over the LAN.
  void on_datagram(Instant now, Duration waited, size_t bytes);
  // For each turn by the metronome, which began this long after its beat.
  void on_turn(Duration late);
  // For each timing of a link, with how much longer than the least it took.
  void on_timing(StandingWaits::Way way, Duration queued);
  const StandingWaits& waits() const { return waits_; }
  // From 0 to 1: how far most cameras are towards their last step. Call ten times a second.
  void set_cameras_slowed(double share);
  // Call as often, with the share of its frames that the node has lately missed, and with the strain of the
  // neighbour in the middle.
  void update(Instant now, double missed, double usual_strain);

  double tail() const { return tail_.share(); }
  double strain() const { return strain_.value(); }
  // From 0 to 1: how far spares, requests and changes of route give way.
  double thrift() const;
  // The part of an uplink that the machine has time to fill.
  Rate capacity_within(Rate line) const;
  // Fewer turns cost a little delay, and save more than anything else that is left.
  int batches_between_turns() const;
  // The share of its pictures' load that the node takes, from 1 down.
  double share_of_pictures() const;
  bool has_backlog() const { return strain() > 0 && waits_.has_backlog(); }
  // Whether a picture's datagram that has waited this long is to be dropped unread, so that the speech behind
  // it is reached in time.
  bool is_backlog(Duration waited) const;

 private:
  double shortage(double missed, double usual_strain) const;
  void learn_what_stays(Instant now, Duration elapsed, double shortage, double missed);

  StandingWaits waits_;
  Tail tail_;
  Strain strain_;
  size_t bytes_ = 0;   // since the last update
  int datagrams_ = 0;  // likewise
  double datagrams_per_second_ = 0;
  Rate received_;
  double cameras_slowed_ = 0;
  double incurable_ = 0;  // the shortage that stayed when all had been shed
  Instant all_shed_since_ = kNever;
  Instant updated_at_ = kLongAgo;
};

}  // namespace tidemesh
