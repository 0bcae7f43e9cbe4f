#pragma once

#include "base/result.h"
#include "daemon/options.h"

namespace tidemesh {

// To start it again by itself would only disturb the other.
inline constexpr std::string_view kHasTwin =
    "this node stops, since another runs from a copy of its state folder, and one folder is one member; stop "
    "that one, or join with a new folder (--state)";

// Runs a node until it is told to leave, by a signal or by a client.
Result<> run_node(const NodeOptions& options);

}  // namespace tidemesh
