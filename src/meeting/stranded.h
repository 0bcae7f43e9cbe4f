#pragma once

#include "meeting/attendance.h"
#include "meeting/closings.h"
#include "meeting/freshness.h"

namespace tidemesh::meeting {

// Finds those whom another chair's roll wrongly shuts out. That chair may have gone, and it never hears of an
// order that let them in if its own has overruled that.
//
// The rule is that of unheard.h. But this node cannot know whom that chair had heard out, nor read the clocks
// as they were. So it takes only a chair's sighting, and only dates that need no putting right.
// Nor can it know which goodbyes that chair held. So for a door it takes only those who are still there.
class Stranded {
 public:
  Stranded(const Log& log, const Mesh& mesh, size_t topic) : log_(log), mesh_(mesh), topic_(topic) {}

  struct Found {
    Stamp stamp = 0;  // of the order, before any correction
    std::vector<PeerId> ids;
  };
  // Call often. This node last had the same visits as another at `in_step_at`.
  Found take(Instant now, Date today, const Freshness& freshness, Instant in_step_at, bool organises);

 private:
  bool would_know_of_dismissal(const PeerId& chair, const Freshness& freshness, bool organises) const;
  std::set<PeerId> find(const std::vector<Closing>& closings) const;
  std::optional<Peer> still_on_its_visit(const PeerId& id, const Goodbyes& goodbyes) const;

  const Log& log_;
  const Mesh& mesh_;
  size_t topic_;
  Stamp order_ = 0;
  std::map<PeerId, Instant> found_since_;
  Instant review_at_ = kLongAgo;
  uint64_t reviewed_ = 0;  // the hash of the log then
};

}  // namespace tidemesh::meeting
