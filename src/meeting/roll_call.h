#pragma once

#include "base/time.h"
#include "meeting/admission.h"

// Draws up the lists that go with a closing or a dismissal. They are made of badges that lead back to a
// chair, a certificate or an earlier roll: to be listed by the mesh earns nothing.
namespace tidemesh::meeting {

// Until then a guest's seat, which its host has signed too, stands in for its badge.
inline constexpr Duration kGuestsAreBadgedWithin = 25s;

// Whom a chair's node has around it.
struct Company {
  std::vector<PeerId> listed;
  std::vector<PeerId> guests;
  std::map<PeerId, Stay> served;  // itself too. Zero if that member has yet to tell its stay.
  std::map<PeerId, Stay> seated;  // lately, by a host who is rooted
  std::vector<PeerId> heard;      // it has all the badges that these have given
};

// For a closing of the door or the link. The pages do not name it yet.
std::vector<Roll> draw_roll(const Log& log, const Subject& subject, const Company& company, Date today);
// By their veiled names.
FingerprintMap<PeerId> ticket_holders(const Log& log);
// The veiled names of those who have been in or are vouched for, and their credit. The greatest come first.
std::vector<std::pair<Fingerprint, Credit>> draw_witnesses(const Log& log, const Company& company);

}  // namespace tidemesh::meeting
