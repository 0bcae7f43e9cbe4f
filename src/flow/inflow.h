#pragma once

#include <vector>

#include "flow/gaps.h"
#include "flow/window.h"

namespace tidemesh::flow {

// One flow as it comes from one parent: from bundles and combinations back to symbol records.
// Nothing of another parent's is mixed in, so whoever spoils a record is its sender.
class Inflow {
 public:
  explicit Inflow(Duration deadline) : gaps_(deadline) {}

  // These return the bundles that are new here: the one that came, and those that could be worked out.
  // `left` is when it was sent, on this host's clock. The result is valid until the next call.
  std::span<const Held* const> add(Instant arrived, Instant left, const Bundle& bundle);
  std::span<const Held* const> add(Instant arrived, const Combination& combination);

  struct Run {
    ByteView records;  // whole ones, end to end
    bool late;
  };
  using Runs = boost::container::static_vector<Run, 3>;
  // The records that a new bundle brings or completes. Call once for each, in the order that add() gave.
  // The result is valid until the next call.
  Runs open(const Held& held);

  Gaps& gaps() { return gaps_; }
  const Gaps& gaps() const { return gaps_; }
  const Window& window() const { return window_; }

 private:
  struct Unsolved {
    Combination combination;  // of the parts that are still lacking
    Bytes sum;
  };

  bool reach(Instant arrived, Number number);
  void solve(Instant arrived);
  std::optional<Run> join(Number second, Bytes& record) const;

  Window window_;
  Gaps gaps_;
  std::optional<Number> newest_;  // that the parent is known to have sent
  Instant first_due_ = kLongAgo;  // of the latest that came, which stand in for those of one that is solved
  Instant last_due_ = kLongAgo;
  std::vector<Unsolved> unsolved_;
  std::vector<const Held*> fresh_;
  size_t opened_ = 0;  // of those
  std::array<Bytes, 2> joined_;
};

}  // namespace tidemesh::flow
