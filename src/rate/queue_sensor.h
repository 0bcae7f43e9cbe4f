#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "mesh/mesh.h"

namespace tidemesh {

// What recent datagrams met on their way, in one direction.
struct QueueReading {
  Instant from;       // the oldest sample used
  Instant to;         // the newest
  Duration queued{};  // the delay that nearly all links share, so that it must arise on this node's own link
  double loss = 0;    // share lost, beyond the usual; zero unless chance cannot explain it
  bool loss_is_known = true;
};

// Separates what all of a node's links have in common, in one direction, from what only some of them suffer.
class QueueSensor {
 public:
  struct Sample : DelaySample {
    Instant counted_from;  // where its counts of datagrams begin
  };

  void add(const DelaySample& sample);

  // From the newest samples, none older than `since`. Nothing while they are too few to tell.
  std::optional<QueueReading> read(Instant since) const;
  // Oldest first, less any delay that has been accepted.
  const std::deque<Sample>& samples() const { return samples_; }
  // The median difference between one sample and the next, which no queue that they share adds to.
  Duration jitter() const { return jitter_; }

  // The reading has proved not to be congestion: its delay and loss count as usual for as long as they last.
  void accept(const QueueReading& reading);
  void doubt_accepted_delay();

 private:
  static constexpr double kRandomLoss = 0.04;

  struct Link {
    Instant sampled_at = kLongAgo;
    Instant resumed_at = kLongAgo;
    bool was_lossy = false;
    Duration accepted{};
  };

  void learn_jitter(Duration queued);
  std::optional<double> unusual_loss(Instant from, Instant since) const;

  std::deque<Sample> samples_;
  std::vector<Link> links_;  // by peer
  double usual_loss_ = kRandomLoss;
  Duration last_queued_{};
  Duration jitter_{};
  int jitter_samples_ = 0;
};

}  // namespace tidemesh
