#pragma once

#include <cstdint>

// How far a key is known to be somebody. Keys cost nothing, and so does a member's word that it has served
// them. So those whom only a member has let in divide that member's credit: making up more gains it nothing.
namespace tidemesh::meeting {

using Credit = uint64_t;
// Of a chair, and of anybody whom a chair has vouched for or has served itself.
inline constexpr Credit kFullCredit = Credit{1} << 40;
// Of one who is merely listed as present. All the guests that a host can make up have about one full credit.
inline constexpr Credit kCreditOfListed = kFullCredit / 1024;
// It may have been a flooder, so its entries get only the room that nobody else wants.
inline constexpr Credit kCreditOfRemoved = 1;

}  // namespace tidemesh::meeting
