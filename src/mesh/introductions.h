#pragma once

#include "mesh/gossip.h"

namespace tidemesh {

// Answers a newcomer with what it needs before it has the whole directory: any earlier run that it succeeds,
// the sources, this node's neighbours, open members from everywhere, and a few others to test its NAT with.
// A door that is swamped names only a handful, who can tell the rest.
void introduce(Instant now, Peer newcomer, const AskIntroductions& ask, std::span<const Peer> neighbours,
               const Directory& directory, Links& links, Random& random);

}  // namespace tidemesh
