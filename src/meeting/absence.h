#pragma once

#include "meeting/log.h"

namespace tidemesh::meeting {

// For a node that has stayed for its callers: if the door has closed on its user since they left, the earlier
// of those two dates. The node has gone on saving the record, and from then on that is not for them.
std::optional<Date> user_is_out_since(const Log& log, const PeerId& node, Date today);

}  // namespace tidemesh::meeting
