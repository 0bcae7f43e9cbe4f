#pragma once

#include "daemon/cli/meeting_commands.h"

namespace tidemesh {

// `tidemesh minutes`.
void add_minutes_command(const AddCommand& add, NodePaths paths);

}  // namespace tidemesh
