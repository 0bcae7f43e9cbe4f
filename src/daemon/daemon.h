#pragma once

#include "base/result.h"
#include "daemon/options.h"

namespace tidemesh {

// Runs a node until it is told to leave, by a signal or by a client. Fails only while starting.
Result<> run_node(const NodeOptions& options);

}  // namespace tidemesh
