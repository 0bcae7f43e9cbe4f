#pragma once

#include "daemon/cli/meeting_commands.h"

namespace tidemesh {

// Under `tidemesh chair`.
void add_overview_commands(const AddCommand& add, CLI::App& chair, NodePaths paths);

}  // namespace tidemesh
