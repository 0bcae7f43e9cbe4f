#pragma once

#include <string>

#include "meeting/log.h"

// What a chair has to decide, since no rule can: a few words for each thing. Any new order on it ends that.
namespace tidemesh::meeting {

// Two chairs gave orders on it that differ, and neither knew of the other's.
std::vector<std::string> crossed_orders(const Log& log);
// A dismissal has undone an order on it: one of the viewer's own, or for a chair anybody's but a removal.
std::vector<std::string> void_orders(const Log& log, const PeerId& viewer, Date today);
// Those whose removal a dismissal has undone.
std::vector<std::string> lost_removals(const Log& log);
// Those who stay removed by a dismissed chair only because a witness says that it came first, and who that
// is.
std::vector<std::string> witnessed_removals(const Log& log);

}  // namespace tidemesh::meeting
