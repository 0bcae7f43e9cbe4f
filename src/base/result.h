#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>

namespace tidemesh {

// One line for a person: what went wrong, and what to do about it.
struct Error {
  std::string message;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

template <typename... Args>
tl::unexpected<Error> fail(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected{Error{fmt::format(format, std::forward<Args>(args)...)}};
}

}  // namespace tidemesh
