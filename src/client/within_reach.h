#pragma once

#include "base/result.h"

// A command has given all that is within its node's reach, but some nodes are silent.
namespace tidemesh {

// How its error begins.
inline constexpr std::string_view kWithinReach = "this is all that is within reach";

// How the error begins of one whose write is taken, but that the keepers have yet to save.
inline constexpr std::string_view kPending = "that is pending";

inline bool is_whole_but_for_silent(const Error& error) { return error.message.starts_with(kWithinReach); }
inline int exit_code_of(const Error& error) {
  return is_whole_but_for_silent(error) || error.message.starts_with(kPending) ? 3 : 1;
}

}  // namespace tidemesh
