#pragma once

#include <map>
#include <vector>

#include "director/cue.h"
#include "record/record.h"

namespace tidemesh::lab {

// The events that can overlap on one peer (cut, set, move, step_clock, flood, bulk and slow), and what they
// add up to. Each is known by its place in the list of faults, so a later one has a higher number.
class Conditions {
 public:
  explicit Conditions(const Cast& cast) : cast_(cast), peers_(cast.peers.size()) {}

  void impose(size_t number, const Fault& fault, const Action& action, Random& random,
              std::vector<Cue>& cues);
  void lift(size_t number, const Fault& fault, std::vector<Cue>& cues);

  std::optional<Rate> told_cap(PeerIndex peer) const { return link_of(peer).told_cap; }
  // In either direction.
  bool is_cut(PeerIndex a, PeerIndex b) const;

 private:
  // One event's effect on one peer, with its ranges drawn.
  struct Effect {
    std::vector<PeerIndex> cut_off;  // sorted
    std::optional<Rate> up;
    std::optional<Rate> down;
    std::optional<Duration> access;
    std::optional<double> loss;
    bool told = true;
    std::optional<Bulk> bulk;
    std::optional<Place> place;
    Duration clock_step{};
    double flood_per_second = 0;
    double host_speed = 1;
  };
  struct Peer {
    std::map<size_t, Effect> effects;
    uint32_t moves = 0;
  };

  Effect draw_effect(PeerIndex peer, const Fault& fault, const Action& action, Random& random);
  void announce(const Fault& fault, std::vector<Cue>& cues) const;
  Cue::What sum_up(PeerIndex peer, FaultKind kind) const;
  cue::Link link_of(PeerIndex peer) const;

  const Cast& cast_;
  std::vector<Peer> peers_;
};

}  // namespace tidemesh::lab
