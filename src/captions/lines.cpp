#include "captions/lines.h"

#include <sstream>

#include "base/text.h"
#include "client/messages.h"

namespace tidemesh::captions {

std::vector<std::string> cut_into_lines(const std::string& printed) {
  constexpr size_t kLineBytes = 120;  // three rows on a phone
  std::vector<std::string> lines;
  std::istringstream words{printable(as_typed(printed))};
  for (std::string word; words >> word;) {
    if (!lines.empty() && lines.back().size() + word.size() < kLineBytes) {
      lines.back() += ' ' + word;
      continue;
    }
    // Some scripts have no spaces.
    lines.emplace_back();
    for (const char byte : word) {
      const bool begins_letter = (byte & 0xc0) != 0x80;
      if (begins_letter && lines.back().size() >= kLineBytes) lines.emplace_back();
      lines.back() += byte;
    }
  }
  return lines;
}

TypedLine parse_typed_line(const std::string& input) {
  const size_t tab = input.find('\t');
  const size_t name_bytes = tab <= api::kMaxNameBytes ? tab : 0;
  return {printable(as_typed(input.substr(0, name_bytes))), cut_into_lines(input.substr(name_bytes))};
}

}  // namespace tidemesh::captions
