#pragma once

#include <vector>

#include "roaming/reading.h"

namespace tidemesh::roaming {

// The doors that a guest has heard of, and whether it can reach those behind NATs.
class DoorBook {
 public:
  struct Known : Door {
    // As last measured. Until then, the round trip to the node that told of it: the doors of a near node are
    // near too.
    Duration cost{};
    bool of_link = false;
    Instant dialled_at = kLongAgo;
    Instant referred_at = kLongAgo;
    std::optional<Duration> rtt;
    bool distrusted = false;

    bool has_had_room() const { return rtt && cost != kNoRoom && !distrusted; }
  };

  Known& learn(const Door& door, Duration cost);
  Known* find(DoorId id);
  void forget(DoorId id);
  // The oldest first.
  std::vector<Known>& all() { return doors_; }
  // Those that nodes have told of and that can be dialled with no help, the cheapest first.
  std::vector<DoorId> worth_keeping() const;

  // A page cannot see its own NAT. It shows only in what becomes of dials to members behind theirs.
  void note_dial_through_nat(bool reached);
  void note_own_address_may_have_changed() { nats_passed_ = nats_missed_ = 0; }
  bool passes_nats() const { return nats_passed_ > 0; }
  bool is_open_only() const;

 private:
  std::vector<Known> doors_;
  int nats_passed_ = 0;
  int nats_missed_ = 0;  // in a row
};

}  // namespace tidemesh::roaming
