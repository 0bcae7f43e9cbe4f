#pragma once

#include "estimate/prober.h"

namespace tidemesh {

// How much this node may send: a share of what its uplink is found to carry, and never more than its cap.
// A cap is believed until the line shows it to be too high.
class UplinkCapacity {
 public:
  // `remembered` is what this line carried in an earlier call.
  UplinkCapacity(std::optional<Rate> cap, std::optional<Rate> remembered, uint64_t seed);

  void set_cap(std::optional<Rate> cap);
  // Follows the colleague who measures the line.
  void adopt(Instant now, Rate estimate) {
    line_.adopt(estimate);
    prober_.on_adopted(now, line_);
  }
  // What the node's own speech and camera need. They do not give way to other traffic.
  void reserve(Rate own) {
    reserved_ = own;
    prober_.reserve(own);
  }

  // Every datagram as it leaves, counted as an IP packet.
  void on_sent(Instant now, size_t bytes) {
    if (line_.passed().last_at() == kLongAgo) prober_.on_start(now);
    line_.on_datagram(now, bytes);
  }
  Rate sent_lately(Instant now) const { return line_.passed().rate(now - 1s, now); }
  // Samples of both directions.
  void on_sample(const DelaySample& sample) { line_.on_sample(sample); }
  // Call every few tens of milliseconds.
  void update(Instant now);
  void set_others_late(bool late) { line_.set_others_late(late); }

  // The sizes of a probe's packets, if one is to leave now. It must be answered with on_probe_result().
  // No second may then hold more than `most`, with all that on_sent() has been told of.
  std::vector<size_t> poll_probe(Instant now, std::optional<Rate> most) {
    return prober_.poll_probe(now, line_, most);
  }
  std::vector<size_t> poll_probe(Instant now) { return poll_probe(now, cap_); }
  void on_probe_result(Instant now, std::span<const ProbeDatagram> probe) {
    prober_.on_result(now, probe, line_, cap_);
  }
  // What the seconds that hold the latest probe must keep within, the cap aside.
  std::optional<Rate> limit_around_probe(Instant now) const;

  std::optional<Rate> cap() const { return cap_; }
  // What the whole line carries, once that has been measured.
  std::optional<Rate> estimate() const;
  // What the node may plan to use.
  Rate capacity() const;
  // How fast it may send at present: over a second, and for a moment.
  Rate pace() const;
  Rate peak() const;
  // Other traffic is filling the line.
  bool is_shared() const { return shared_; }
  // The queue that stands on the line, whoever's it is.
  Duration queue() const;

 private:
  Rate usable(Rate line) const;
  Rate beside_others(Rate line) const;

  std::optional<Rate> cap_;
  Rate reserved_;
  LineEstimator line_;
  Prober prober_;
  std::optional<Rate> before_look_;
  bool shared_ = false;
  bool in_doubt_ = false;
  Instant update_at_ = kLongAgo;
};

}  // namespace tidemesh
