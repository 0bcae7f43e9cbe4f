#pragma once

#include "daemon/cli/meeting_commands.h"

namespace tidemesh {

// `tidemesh rooms`, `room`, `listen` and `whisper`, and a chair's `open-rooms`, `assign`, `recall` and
// `interpreter`.
void add_room_commands(const AddCommand& add, CLI::App& chair, NodePaths paths);

}  // namespace tidemesh
