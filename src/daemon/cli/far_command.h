#pragma once

#include "base/result.h"
#include "daemon/options.h"

namespace tidemesh {

// `tidemesh join --far`. No node can be a far partner, so it runs none: it writes the guests' page with the
// invitation in it, and opens that.
Result<> join_from_far(const NodeOptions& options);

}  // namespace tidemesh
