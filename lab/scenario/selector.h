#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/random.h"
#include "scenario/cast.h"

namespace tidemesh::lab {

// Whether a peer has the selector's group, region and role.
bool matches(const Selector& who, const PeerSpec& peer);

// Bytes that a peer sent in the last 2 s, as the network saw them.
using RecentBytes = std::function<uint64_t(PeerIndex)>;

// Those of `candidates` that the selector chooses, in index order: fewer than its count if fewer match.
// `recent_bytes` is called only for Pick::busiest, where ties go to the lower index.
std::vector<PeerIndex> select_peers(const Selector& who, const Cast& cast,
                                    std::span<const PeerIndex> candidates, Random& random,
                                    const RecentBytes& recent_bytes);

}  // namespace tidemesh::lab
