#pragma once

#include <iosfwd>
#include <string>
#include <string_view>
#include <vector>

namespace tidemesh {

// Puts a question mark for each character that a terminal would obey or that reorders the text after it, and
// for each byte that is not UTF-8.
std::string printable(std::string_view text);

// The words of each line.
std::vector<std::vector<std::string>> read_table(std::istream&& in);

}  // namespace tidemesh
