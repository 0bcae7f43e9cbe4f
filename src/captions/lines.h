#pragma once

#include <string>
#include <vector>

namespace tidemesh::captions {

// Makes captions of whatever a program has printed: plain text, cut between words where it is long.
std::vector<std::string> cut_into_lines(const std::string& printed);

}  // namespace tidemesh::captions
