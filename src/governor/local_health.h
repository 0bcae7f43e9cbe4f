#pragma once

#include "base/rate.h"
#include "governor/health_report.h"
#include "governor/lateness.h"
#include "governor/strain.h"
#include "governor/waits.h"

namespace tidemesh {

// The one reading of whether this node's own machine and line keep up, and of what it gives up if the machine
// does not: remedies, then the cameras' rates and frames a second, then tiles. It is absolute, so it holds
// when every member is late together. Nothing here ever drops speech or the node's own frames. See
// docs/overload.md.
class LocalHealth {
 public:
  // For every datagram, with how long it lay in the socket, and with no bytes if it came over the LAN.
  void on_datagram(Instant now, Duration waited, size_t bytes);
  Waits& waits() { return waits_; }
  const Waits& waits() const { return waits_; }
  Lateness& links() { return links_; }
  const Lateness& links() const { return links_; }
  // From 0 to 1: how far most cameras are towards their last step. Call ten times a second.
  void set_cameras_slowed(double share);
  // Call as often, with the share of its frames that the node has lately missed, and with the strain of the
  // neighbour in the middle.
  void update(Instant now, double missed, double usual_strain);

  HealthReport report() const {
    return {links_.lag(), static_cast<float>(strain()), static_cast<float>(waits_.tail())};
  }
  double strain() const { return strain_.value(); }
  // From 0 to 1: how far spares, requests and changes of route give way.
  double thrift() const { return thrift_at(strain()); }
  static double thrift_at(double strain);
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

  Waits waits_;
  Lateness links_;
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
