#pragma once

#include <optional>

#include "rate/byte_log.h"
#include "rate/queue_sensor.h"
#include "rate/shedder.h"

namespace tidemesh {

// Finds whether this node's downlink is short, and what it carries. Nobody tells a node that, so the link is
// taken to be ample until a queue stands on it. What then arrives is its capacity.
class DownlinkGauge {
 public:
  // Every datagram as it arrives, counted as an IP packet.
  void on_received(Instant arrived, size_t bytes);
  // Samples of both directions.
  void on_sample(const DelaySample& sample);
  // Call about ten times a second.
  void update(Instant now);

  // Nothing while the link is ample.
  std::optional<ShortDownlink> shortage() const;
  // How many full datagrams of padding to ask others for now, to see whether the link has grown; mostly none.
  size_t poll_train(Instant now);

 private:
  // From shedding until its effect is known.
  struct Episode {
    std::optional<Rate> capacity_before;
    QueueReading symptom;
    Instant cut_at;
  };

  void watch(Instant now, const QueueReading& reading);
  void follow_up(Instant now, const QueueReading& reading);
  void cut(Instant now, const QueueReading& reading);
  void look_for_room(Instant now);

  ByteLog received_;
  QueueSensor inward_;
  QueueSensor outward_;
  std::optional<Rate> capacity_;
  double share_ = 0;  // of the capacity that is allowed
  std::optional<Episode> episode_;
  Instant congested_since_ = kNever;
  Instant updated_at_ = kLongAgo;
  Instant try_at_ = kNever;
  Duration patience_{};  // before trying for more without any sign that there is more
  Rate overrun_at_;
  Instant train_at_ = kLongAgo;
  Instant surged_at_ = kLongAgo;
  Instant trust_surges_at_ = kLongAgo;
};

}  // namespace tidemesh
