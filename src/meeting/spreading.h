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

// How much of each author's news is pushed on: a little more than an honest node lets its user send.
class PushBudget {
 public:
  bool spend(Instant now, const PeerId& author) {
    if (authors_.size() >= kMostAuthors) authors_.clear();
    Allowance& pushes = authors_[author];
    if (!pushes.has(now)) return false;
    pushes.spend(now, kSpacing, kBurst * kSpacing);
    return true;
  }

 private:
  static constexpr Duration kSpacing = 150ms;
  static constexpr int kBurst = 40;
  static constexpr size_t kMostAuthors = 4096;

  std::map<PeerId, Allowance> authors_;
};

}  // namespace tidemesh::meeting
