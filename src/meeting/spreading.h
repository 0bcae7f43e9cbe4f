#pragma once

#include <map>

#include "base/ids.h"
#include "mesh/allowance.h"

// The limits within which both the log and the history spread.
namespace tidemesh::meeting {

// A signature takes 50 µs to check, and the largest answer ten times that to make. So one member can take a
// twentieth of a core.
inline constexpr Duration kSignatureCost = 1ms;
inline constexpr Duration kAnswerCost = 5ms;
// However thin its line, a node gets what it writes to so many members, who pass it on.
inline constexpr size_t kFirstHolders = 3;
// Among more people, a rush brings more visits and badges than a node's share of its uplink carries at once.
inline constexpr size_t kLargeMeeting = 256;

// Spends that, unless the allowance is used up.
inline bool afford(Allowance& allowance, Instant now, Duration cost, Duration depth = 1s) {
  if (!allowance.has(now)) return false;
  allowance.spend(now, cost, depth);
  return true;
}

// Lets through a burst, and then one in each `spacing`.
struct RateLimit {
  int burst;
  Duration spacing;
  Allowance allowance{};

  bool take(Instant now) { return afford(allowance, now, spacing, (burst - 1) * spacing); }
};

// How much of each author's news is pushed on: a little more than an honest node lets its user send.
class PushBudget {
 public:
  bool spend(Instant now, const PeerId& author) {
    if (authors_.size() >= kMostAuthors) authors_.clear();
    return afford(authors_[author], now, kSpacing, kBurst * kSpacing);
  }

 private:
  static constexpr Duration kSpacing = 150ms;
  static constexpr int kBurst = 40;
  static constexpr size_t kMostAuthors = 4096;

  std::map<PeerId, Allowance> authors_;
};

}  // namespace tidemesh::meeting
