#pragma once

#include "base/status.h"
#include "control/fair_rate.h"
#include "relay/parcel_queue.h"
#include "route/messages.h"

namespace tidemesh {

// What is asked of this node's uplink and for what, smoothed for those who route and set prices by it.
class LoadMeter {
 public:
  LoadMeter(Duration deadline, Instant now) : deadline_(deadline), measured_at_(now) {}
  void set_deadline(Duration deadline) { deadline_ = deadline; }

  struct Queued {
    size_t bytes;
    Parcel::Purpose purpose;
    bool confined;     // only a public member could send it
    Duration backlog;  // ahead of it
  };
  void on_queued(const Queued& parcel);
  void on_dropped(size_t bytes) { tally_.dropped += bytes; }
  void on_sent(size_t packet_bytes) { tally_.sent += packet_bytes; }
  // The counters take a probe for control traffic, but it is no load.
  void on_probed(size_t packet_bytes) { control_bytes_ += packet_bytes; }
  void on_carried(Rate camera, size_t bytes) { carried_.add(camera, bytes); }

  // Call every few tens of milliseconds.
  void update(Instant now, const Counters& counters);

  // `stall` is how long the node waits for a core, which delays symbols as a queue does.
  Offer offer(Rate capacity, Duration stall) const;
  Rate upload() const { return upload_; }
  Rate redundant() const { return redundant_; }
  Rate control() const { return control_; }

 private:
  // Since the last update.
  struct Tally {
    size_t sent = 0;
    size_t dropped = 0;
    size_t needed = 0;
    size_t redundant = 0;
    size_t confined = 0;
    int parcels = 0;
    Duration backlog{};  // that those met, in all
  };

  Duration deadline_;
  Instant measured_at_;
  Tally tally_;
  uint64_t control_bytes_ = 0;  // until the last update

  Rate upload_;
  Rate demand_;
  Rate needed_;  // the demand without parity and repair
  Rate redundant_;
  Rate confined_;
  Rate control_;
  CarriedRate carried_;
  Duration wait_{};
};

}  // namespace tidemesh
