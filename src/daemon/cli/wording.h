#pragma once

#include <string>
#include <vector>

#include "base/status.h"

// What the commands print for a person. Each gives whole lines.
namespace tidemesh {

// Who can reach a node at these addresses, and what to do if that is too few. `port` is where it listens.
std::string describe_addresses(const std::vector<Address>& addresses, uint16_t port);
std::string describe_reach(const Status& status);
// Empty unless this node has met a program that it cannot link to.
std::string describe_other_versions(const Status& status);
// Empty unless the meeting may have more nodes than can be listed.
std::string describe_excess(const Status& status);
std::string describe_status(const Status& status, const std::vector<MemberStatus>& members);

}  // namespace tidemesh
