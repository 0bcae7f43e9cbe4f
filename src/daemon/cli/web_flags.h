#pragma once

#include "daemon/cli/node_flags.h"

namespace tidemesh {

// For serving HTTPS, and for reaching a member that does.
void add_web_flags(CLI::App& command, NodeOptions& options);

// That of --proxy, or else the one that the environment names.
std::optional<https::Proxy> proxy_of(const NodeOptions& options);

}  // namespace tidemesh
