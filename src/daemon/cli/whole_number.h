#pragma once

#include <CLI/CLI.hpp>

namespace tidemesh {

// For an option's transform(). CLI11 by itself reads 010 as eight, 0x10 as sixteen, and nothing as zero.
inline CLI::Validator whole_number() {
  const auto make_plain = [](std::string& text) -> std::string {
    if (text.empty() || text.find_first_not_of("0123456789") != text.npos) return "give a whole number";
    text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
    return {};
  };
  return {make_plain, ""};
}

}  // namespace tidemesh
