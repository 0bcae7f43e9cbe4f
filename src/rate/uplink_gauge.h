#pragma once

#include <optional>

#include "rate/byte_log.h"
#include "rate/mirror.h"
#include "rate/queue_sensor.h"
#include "rate/uplink_prober.h"
#include "rate/uplink_scout.h"

namespace tidemesh {

// Finds what this node's uplink really carries. A cap is believed until a queue shows it to be too high.
// The gauge then measures how fast that queue is served, lets it drain, and looks for more from time to time.
class UplinkGauge {
 public:
  UplinkGauge(std::optional<Rate> cap, uint64_t seed);

  void set_cap(std::optional<Rate> cap);
  // Every datagram as it leaves, counted as an IP packet.
  void on_sent(Instant now, size_t bytes);
  // Samples of both directions.
  void on_sample(const DelaySample& sample);
  // Call every few tens of milliseconds.
  void update(Instant now);

  // How many full datagrams of padding to send now, back to back and outside the pace; mostly none. They must
  // yield no delay samples, and be followed at once by a few small ones that do, each to a different peer.
  size_t poll_train(Instant now);

  // What the node may plan to use. Never above the cap.
  Rate capacity() const;
  // How fast it may send at present: the capacity, or less while a queue drains.
  Rate pace(Instant now) const;

 private:
  // From the first sign of congestion until its cause is known.
  struct Episode {
    std::optional<Rate> measured_before;
    QueueReading symptom;
    Instant drained_at;
    int cuts = 0;
    int fruitless_cuts = 0;
    bool still_full = false;  // the buffer, after a cut
  };

  bool congested(const QueueReading& reading) const;
  void watch(Instant now);
  void follow_up(Instant now);
  void cut(Instant now, const QueueReading& reading);
  void lower(Instant now, Rate scouted);
  void raise(Rate proven);
  std::optional<Rate> service_rate(Instant from, Instant to) const;
  Rate believed() const;

  std::optional<Rate> cap_;
  std::optional<Rate> measured_;  // nothing while there is no reason to doubt the cap
  Rate overrun_at_;               // what the link carried when it was last overrun
  bool guessed_ = false;          // the last cut had no measurement to go by
  ByteLog sent_;
  QueueSensor outward_;
  Mirror mirror_;
  UplinkProber prober_;
  UplinkScout scout_;
  std::optional<Episode> episode_;
  Instant calm_since_ = kLongAgo;
  Instant congested_since_ = kNever;
};

}  // namespace tidemesh
