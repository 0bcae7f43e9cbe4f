#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "estimate/byte_log.h"
#include "mesh/peer.h"

namespace tidemesh {

// What datagrams have lately met on this node's own line, in one direction.
struct QueueReading {
  Instant from;  // when the oldest and the newest of them left here, or arrived
  Instant to;
  Duration queued{};  // the delay that nearly all links share
  double growth = 0;  // of that delay, in seconds a second
  Duration noise{};   // how much of it jitter may explain
};

// A node has many links that share nothing but its own line. So the delay and the loss that they have in
// common arise there, whatever any one peer suffers. This is the idea of RFC 8382, made easy by knowing where
// the shared bottleneck is.
class QueueMonitor {
 public:
  explicit QueueMonitor(Duration span) : span_(span) {}
  // A reading covers at least this, so no burst that is shorter shows in it.
  Duration span() const { return span_; }
  void set_span(Duration span) { span_ = span; }

  void add(const DelaySample& sample);
  // A burst left then. What it loses says nothing of the traffic around it.
  void expect_loss(Instant at) { bursts_.add(at, 1); }

  // Nothing while there are too few samples to tell.
  std::optional<QueueReading> read(Instant now) const;
  // The share lost beyond the usual, by samples from `since` on. Zero if chance explains it.
  double excess_loss(Instant since) const;
  // That loss has proved not to be congestion.
  void accept_loss(double excess) { usual_loss_ += (1 - usual_loss_) * excess; }

 private:
  static constexpr double kLeastUsualLoss = 0.04;

  struct Sample {
    Instant at;
    Duration queued;
    Peer peer;
    float datagrams;
    float lost;
  };

  struct Link {
    Instant sampled_at = kLongAgo;
    bool was_lossy = false;
  };

  double growth(size_t first, Duration at_least) const;

  Duration span_;
  std::deque<Sample> samples_;           // oldest first
  std::vector<Link> links_;              // by peer
  mutable std::vector<Duration> least_;  // by peer; scratch space for read()
  ByteLog bursts_;
  double usual_loss_ = kLeastUsualLoss;
  Duration last_queued_{};
  Duration jitter_{};  // the median step between samples, to which a shared queue adds nothing
  int jitter_samples_ = 0;
};

}  // namespace tidemesh
