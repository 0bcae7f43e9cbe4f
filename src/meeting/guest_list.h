#pragma once

#include <set>

#include "meeting/log.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Guests cannot be knocked at, so this is also how many a member can make up.
inline constexpr size_t kMostGuestsOfOneHost = 128;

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
  std::set<PeerId> keys_named;                 // by any pass, whether or not it counts
  std::set<RunTag> runs_named;
};
// Anybody can sign a pass for any run. It goes to the host that owns it, or else stays with whoever had it
// `before`.
GuestList list_guests(const Log& log, const Mesh& mesh, std::span<const Hosting* const> own,
                      const std::function<bool(const PeerId&)>& admits, const GuestList& before);

// That member has come, changed or gone, and the list may now be another.
bool may_depend_on(const GuestList& list, const Log& log, const Member& member);
bool is_same_guest(const GuestMember& a, const GuestMember& b);

}  // namespace tidemesh::meeting
