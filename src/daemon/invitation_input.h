#pragma once

#include <filesystem>

#include "wire/invitation.h"

namespace tidemesh {

Result<Invitation> read_invitation_file(const std::filesystem::path& path);
// It reads no further than it must, since a terminal or a program may keep the input open.
Result<Invitation> read_invitation_from_input();

}  // namespace tidemesh
