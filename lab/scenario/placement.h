#pragma once

#include <vector>

#include "scenario/cast.h"

namespace tidemesh::lab {

using HostIndex = uint32_t;

// The host of each peer, among `hosts` that get about equal work. A site is kept whole. A region takes as few
// hosts as that allows, and each of them gets its share of the region's strong and weak lines.
std::vector<HostIndex> spread_over_hosts(const Cast& cast, size_t hosts);

}  // namespace tidemesh::lab
