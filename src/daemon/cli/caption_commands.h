#pragma once

#include "daemon/cli/meeting_commands.h"

namespace tidemesh {

// `tidemesh caption` and `transcript`.
void add_caption_commands(const AddCommand& add, NodePaths paths);

}  // namespace tidemesh
