#pragma once

#include "mesh/reachability.h"

namespace tidemesh {

// Up to `count` addresses for an invitation, the surest first: open members that this node is linked to, or
// is; other open members; those whose reach is unknown; and last the doors that this node was itself given.
// One of them is a public IPv4 address, if any such member has one.
std::vector<Address> choose_doors(size_t count, const Directory& directory, const Links& links,
                                  const Reachability& reachability, const std::vector<Address>& given);

// A few members behind cones that this node is linked to.
std::vector<Address> choose_back_doors(const Directory& directory, const Links& links);

}  // namespace tidemesh
