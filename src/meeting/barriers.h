#pragma once

#include "meeting/log.h"

namespace tidemesh::meeting {

// The removals, closings and dismissals that were in force at some node, in a few bytes however many they
// are.
struct BarrierNames {
  // More than reach two nodes in a different order, even while a script removes people. Each takes 8 bytes.
  static constexpr size_t kMostListed = 8;

  std::vector<EntryId> latest;  // by stamp
  EntryId earlier = 0;          // the sum of all others' names

  void write(Writer& out) const;
  static BarrierNames read(Reader& in);
  bool operator==(const BarrierNames&) const = default;
};

// Those in force at this node, and whether it knows of all that another node had.
class Barriers {
 public:
  explicit Barriers(const Log& log) : log_(log) {}

  // Call it before the rest. True if the log's orders have changed.
  bool follow_log();
  const BarrierNames& names() const { return names_; }
  // If so, nobody is admitted here whom those shut out, unless a later order has let them in.
  bool covers(const BarrierNames& theirs) const;
  // As far as the names tell.
  std::vector<EntryId> lacking(const BarrierNames& theirs) const;

 private:
  bool knows(EntryId name) const;
  // What this node's earlier ones lack of that sum. Nothing if it cannot tell which of its own are earlier.
  std::optional<EntryId> shortfall(const BarrierNames& theirs) const;

  const Log& log_;
  uint64_t followed_ = 0;
  std::vector<std::pair<Stamp, EntryId>> in_force_;  // in order
  BarrierNames names_;
};

// Null if it is not held.
const Entry* find_barrier(const Log& log, EntryId name);

}  // namespace tidemesh::meeting
