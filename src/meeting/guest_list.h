#pragma once

#include <set>

#include "meeting/history/attendance.h"
#include "meeting/log.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Guests cannot be knocked at, so this is also how many a member can make up.
inline constexpr size_t kMostGuestsOfOneHost = 64;

// This node's own guests, and those of whom a host that is present has written a Hosting.
struct GuestList {
  std::map<PeerId, Hosting> latest;   // each one's latest pass, and its host's word on that
  std::vector<GuestMember> admitted;  // in the order of their runs
  std::vector<GuestMember> outside;
  std::map<RunTag, PeerId> holders;            // of the runs of both
  std::set<std::pair<RunTag, RunTag>> claims;  // the run and the host of every pass that is here, held or not
  std::set<RunTag> contested;                  // another pass has as good a claim
  std::set<RunTag> rivalled;                   // more than one pass names it
  std::set<RunTag> owned;                      // by their holders' hosts: see guest_run.h
};
// Anybody can sign a pass for any run. It goes to the host that owns it, or else stays with whoever had it
// `before`.
GuestList list_guests(const Log& log, const Mesh& mesh, std::span<const Hosting* const> own,
                      const std::function<bool(const PeerId&)>& admits, const GuestList& before);

// All the rest, as their hosts' batches tell. They have no streams, so nothing but the list of people, the
// count and the attendance rests on this.
struct QuietGuests {
  struct Latest {
    Stamp since = 0;
    bool is_seated = false;
  };
  // That guest's latest pass, if it is a later one.
  const Latest* later_than(const Pass& pass) const {
    const auto found = latest.find(pass.who);
    return found != latest.end() && found->second.since > pass.since ? &found->second : nullptr;
  }

  std::vector<GuestMember> listed;  // by key
  std::map<PeerId, Latest> latest;  // at a host that is present
  size_t unlisted = 0;              // whom their hosts count, and whose batches have yet to come
  bool lacks_a_host = false;        // one has guests, and none of its batches has come
};
QuietGuests list_quiet_guests(const Log& log, const Mesh& mesh, const Attendance& attendance,
                              const GuestList& known);

bool is_same_guest(const GuestMember& a, const GuestMember& b);

}  // namespace tidemesh::meeting
