#pragma once

#include "base/result.h"
#include "daemon/options.h"

namespace tidemesh {

// Asks the user, on a page, which meeting they want, and runs a node for it. If one is running already, opens
// its page instead.
Result<> run_from_start_page(const NodeOptions& options);

}  // namespace tidemesh
