#pragma once

#include "daemon/cli/meeting_commands.h"

namespace tidemesh {

// `tidemesh vote`, and `ask`, `close-vote` and `ballots` under `tidemesh chair`.
void add_vote_commands(const AddCommand& add, CLI::App& chair, NodePaths paths);

}  // namespace tidemesh
