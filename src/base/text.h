#pragma once

#include <iosfwd>
#include <string>
#include <string_view>
#include <vector>

namespace tidemesh {

// Puts a question mark for each character that a terminal would obey or that reorders the text after it, and
// for each byte that is not UTF-8.
std::string printable(std::string_view text);

// Text as people paste it, as they would have typed it. Each kind of line end becomes a newline, or with
// `several_lines` off a space, as a tab does then. The unseen marks that reorder what follows them are left
// out. Any other control character stays, to be refused.
std::string as_typed(std::string_view text, bool several_lines = false);

// The words of each line.
std::vector<std::vector<std::string>> read_table(std::istream&& in);

}  // namespace tidemesh
