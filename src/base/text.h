#pragma once

#include <string>
#include <string_view>

namespace tidemesh {

// Puts a question mark for each character that a terminal would obey or that reorders the text after it, and
// for each byte that is not UTF-8.
std::string printable(std::string_view text);

}  // namespace tidemesh
