#pragma once

#include "meeting/history/attendance.h"
#include "meeting/history/moment.h"
#include "mesh/allowance.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Decides of which runs this node says when they were last heard: only of those that it was awake and in
// company to see go, and has grounds to think were there just before.
class Watcher {
 public:
  Watcher(const Attendance& attendance, const Mesh& mesh, Instant now)
      : attendance_(attendance), mesh_(mesh), awake_at_(now), in_company_at_(now) {}

  // Call several times a second, and before the next.
  void look_around(Instant now);
  void see_come(Instant now, Peer peer);
  void see_go(HistoryMoment at, const MeshEvent& gone);
  // Those that are due to be written.
  std::optional<LastHeard> poll(Instant now);

 private:
  struct Seen {
    LastHeard::Run heard;
    bool has_answered = false;     // this node, shortly before it was missed
    bool was_long_listed = false;  // and nobody missed it
    size_t turn = 0;               // how many have passed
  };

  struct Listing {
    RunTag run{};
    Instant since = kLongAgo;
    Instant answered_at = kLongAgo;
  };

  void note_listings(Instant now);
  size_t turn_for(const Seen& seen) const;
  void note(Instant due, const Seen& seen);
  // Nothing if it has nothing to add.
  std::optional<Witness> weigh(const Seen& seen) const;

  const Attendance& attendance_;
  const Mesh& mesh_;
  Instant awake_at_;
  Instant in_company_at_;
  Instant out_of_touch_at_ = kLongAgo;  // when it was last asleep or alone
  std::set<RunTag> heard_since_;
  std::vector<Listing> listings_;  // by peer
  std::multimap<Instant, Seen> due_;
  size_t next_listing_ = 0;
  Allowance writing_;
};

}  // namespace tidemesh::meeting
