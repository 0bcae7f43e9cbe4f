#pragma once

#include <filesystem>

#include "wire/invitation.h"

namespace tidemesh {

inline constexpr const char* kUserIsShutOut =
    "the door has closed since you left, and the rest is kept only for this node's callers; ask a chair to "
    "admit you";

// The date from which a command that reads the folder may give nothing of the record, in ms. See
// meeting/absence.h. Usually there is none, and it is the greatest number.
int64_t user_is_shut_out_from(const std::filesystem::path& folder, const Invitation& meeting);

std::optional<Seed> saved_identity(const std::filesystem::path& folder);

}  // namespace tidemesh
