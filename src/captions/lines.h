#pragma once

#include <string>
#include <vector>

namespace tidemesh::captions {

// Makes captions of whatever a program has printed: plain text, cut between words where it is long.
std::vector<std::string> cut_into_lines(const std::string& printed);

struct TypedLine {
  std::string speaker;
  std::vector<std::string> captions;
};
// What stands before a tab is the speaker, unless it is too long for a name.
TypedLine parse_typed_line(const std::string& input);

}  // namespace tidemesh::captions
