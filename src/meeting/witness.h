#pragma once

#include "meeting/floor.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Decides which departures this node records: only those that it was awake and in company to see.
class Witness {
 public:
  Witness(const Log& log, const Mesh& mesh, Instant now)
      : log_(log), mesh_(mesh), awake_at_(now), in_company_at_(now) {}

  // Call several times a second, and before either of the next two.
  void look_around(Instant now);
  // A node has gone, and its guests with it.
  void see_go(Instant now, Date today, Duration missed_for, const Member& gone);
  // Only these are going to stay on the mesh's list.
  void see_guests_go(Instant now, Date today, const std::vector<GuestMember>& staying);
  // One of this node's own guests is still there.
  void hear_guest(Instant now, RunTag guest);
  // One that is due to be written.
  std::optional<Departure> poll(Instant now);
  // Nothing for this node's own run, and for one that has had a link here or has outlasted any ghost, unless
  // that was before a long sleep.
  std::optional<Instant> merely_listed_since(RunTag node) const;

 private:
  struct Seen {
    Departure departure;
    PeerId node{};    // that went: the member, or the guest's host
    size_t turn = 0;  // how many witnesses have had theirs
  };

  struct Listing {
    RunTag run{};
    Instant since = kLongAgo;
    bool is_real = false;       // it has had a link here, or has outlasted any ghost
    bool has_answered = false;  // or has outlasted any ghost. A link stays up for a while without that.
  };

  void note_listings(Instant now);
  bool may_be_ghost(Instant missed, Date today, const Member& gone);
  size_t rank_for(const PeerId& gone) const;
  void note(Instant due, const Seen& seen);
  bool is_wanted(const Seen& seen) const;

  const Log& log_;
  const Mesh& mesh_;
  Instant awake_at_;
  Instant in_company_at_;
  Instant woke_at_ = kLongAgo;
  Instant out_of_touch_at_ = kLongAgo;  // when it was last asleep or alone
  std::set<RunTag> heard_since_;
  std::map<RunTag, Instant> guests_unheard_since_;  // its own, since it fell asleep
  std::vector<Listing> listings_;                   // by peer
  std::multimap<Instant, Seen> due_;
  Allowance writing_;
};

}  // namespace tidemesh::meeting
