#pragma once

#include "daemon/cli/meeting_commands.h"

// `tidemesh file`.
namespace tidemesh {

// What a file that somebody else has named is saved as. On no system is it a path, a device or a hidden file.
std::string safe_file_name(std::string_view name);

void add_file_commands(const AddCommand& add, NodePaths paths);

}  // namespace tidemesh
