#pragma once

#include <string>
#include <vector>

#include "base/time.h"

namespace tidemesh::captions {

// Makes captions of whatever a program has printed: plain text, cut between words where it is long.
std::vector<std::string> cut_into_lines(const std::string& printed);

// The caption that stands for speech which was not written down: "[…]", or "[… 12 s]".
std::string gap_mark(Duration length = {});
bool is_gap_mark(std::string_view caption);
// For a time in which members were silent, and may have talked on beyond a cut: "[…? 12 s]".
std::string doubt_mark(Duration length = {});
bool is_doubt_mark(std::string_view caption);

struct TypedLine {
  std::string speaker;
  std::vector<std::string> captions;
};
// What stands before a tab is the speaker, unless it is too long for a name.
TypedLine parse_typed_line(const std::string& bytes);

}  // namespace tidemesh::captions
