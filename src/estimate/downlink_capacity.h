#pragma once

#include "estimate/bucket_trial.h"
#include "estimate/line_estimator.h"
#include "mesh/busy_period.h"

namespace tidemesh {

struct ShortDownlink {
  Rate capacity;
  Rate allowance;           // how much of that to fill, headers and all
  bool stays_full = false;  // although the node has known of the shortage for a while
};

// How much this node may ask for. Nobody tells a node its downlink, so that is taken to be ample until the
// node's own traffic keeps a queue on it.
class DownlinkCapacity {
 public:
  DownlinkCapacity();

  // Every datagram as it arrives, counted as an IP packet.
  void on_received(Instant arrived, size_t bytes) {
    line_.on_datagram(arrived, bytes);
    largest_ = std::max(largest_, bytes);
    busy_.add(arrived, bytes - std::min(bytes, kIpv4UdpBytes));
  }
  // Samples of both directions.
  void on_sample(const DelaySample& sample) {
    line_.on_sample(sample);
    if (trial_) trial_->on_sample(sample);
  }
  // What others on the site receive. The estimate is of what they leave, which a surge may well exceed.
  void set_others(Rate receiving) { others_ = receiving; }
  // Call about ten times a second.
  void update(Instant now);
  // How many bytes of padding to ask others for now, to see whether the line has grown; mostly none.
  size_t poll_probe(Instant now);
  bool is_on_trial() const { return trial_.has_value(); }

  // Nothing while the line is ample.
  std::optional<ShortDownlink> shortage() const;
  // The queue that other traffic keeps on the line, while there is any such traffic.
  std::optional<Duration> cross_traffic(Instant now) const;

 private:
  bool may_be_the_senders(Instant now) const;
  void on_cut(Instant now, bool was_short);
  void follow_others();
  void look_for_room(Instant now);
  bool has_surged_twice(Instant now);

  LineEstimator line_;
  BusyPeriod busy_;
  size_t largest_ = 0;  // datagram since the last look for a surge
  size_t largest_before_ = 0;
  Instant congested_since_ = kNever;
  Instant congested_at_ = kLongAgo;
  double share_ = 0;  // of the line that is allowed
  double lasting_share_ = 0;
  Instant updated_at_ = kLongAgo;
  Instant probe_at_ = kLongAgo;
  Instant surged_at_ = kLongAgo;
  Instant lifted_at_ = kLongAgo;
  Rate lifted_from_;
  Rate others_;
  Rate others_at_cut_;
  bool seemed_to_have_room_ = false;  // when it was last lifted
  Backoff lasts_{60s, 960s};  // room that comes by degrees makes no surge, so an old estimate is tried again
  std::optional<BucketTrial> trial_;  // once a surge has misled it
};

}  // namespace tidemesh
