#pragma once

#include <map>
#include <optional>

#include "base/peer.h"
#include "base/time.h"

namespace tidemesh {

// A load probe that is too light or too noisy to tell is repeated, since the mean of many rises is sharper.
class LoadTally {
 public:
  // The floors of an idle line differ by less than this, and by the jitter's share.
  static constexpr Duration kLeastRise = 300us;

  // `telling_rise` is what the probe's load would have added to a standing queue.
  void add(Peer peer, Duration rise, Duration tolerance, Duration telling_rise);
  bool empty() const { return by_peer_.empty(); }
  double count() const { return total().count; }
  bool shows_no_queue() const { return total().show_no_queue(); }
  // The tally is looked at after each repeat, which gives a queue many chances. So the longer one could be,
  // the less is left to luck.
  bool rules_out(Duration longest_queue) const;
  // It would without any one peer's part in it.
  bool is_decisive() const;

 private:
  struct Sums {
    double count = 0;
    double rise_ms = 0;
    double squared_rise = 0;
    double tolerance_ms = 0;
    double telling_rise_ms = 0;

    void add(const Sums& more, double weight = 1);
    double mean() const { return rise_ms / count; }
    // Of that mean, if the rises deviate by at least this share of their tolerance.
    double error(double share_of_tolerance) const;
    bool show_no_queue() const;
  };

  Sums total(std::optional<Peer> without = std::nullopt) const;

  std::map<Peer, Sums> by_peer_;
};

}  // namespace tidemesh
