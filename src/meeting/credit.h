#pragma once

#include <functional>

#include "meeting/entry.h"
#include "meeting/fingerprint_map.h"

// How far a key is known to be somebody. Keys cost nothing, and so does a member's word that it has seen
// them. So those whom only a member has seen divide that member's credit: making up more gains it nothing.
namespace tidemesh::meeting {

class Log;

using Credit = uint64_t;
// Of a chair, and of anybody whom a chair has vouched for or has seen for itself.
inline constexpr Credit kFullCredit = Credit{1} << 40;
// Of one who is merely listed as present. All the guests that a host can make up have about one full credit.
inline constexpr Credit kCreditOfListed = kFullCredit / 1024;
// It may have been a flooder, so its entries get only the room that nobody else wants.
inline constexpr Credit kCreditOfRemoved = 1;

using Credits = FingerprintMap<Credit>;
using TakeSighting = std::function<void(const PeerId& author, const Sighting&)>;

// Follows the sightings from those who have credit to begin with, the most credited first, and hands `take`
// each that counts. The word of somebody who has been removed does not.
Credits follow_sightings(const Log& log, Credits credits, const TakeSighting& take = {});

}  // namespace tidemesh::meeting
