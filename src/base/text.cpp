#include "base/text.h"

#include <array>
#include <bit>
#include <cstdint>
#include <iterator>
#include <sstream>

namespace tidemesh {
namespace {

struct Character {
  char32_t code = 0;
  size_t bytes = 1;
};

// A byte that begins no well-formed character is taken for a NUL.
Character first_of(std::string_view text) {
  const auto lead = static_cast<uint8_t>(text.front());
  const auto bytes = static_cast<size_t>(std::countl_one(lead));
  if (bytes == 0) return {lead};
  if (bytes == 1 || bytes > 4 || bytes > text.size()) return {};
  char32_t code = lead & (0x7f >> bytes);
  for (const char next : text.substr(1, bytes - 1)) {
    if ((next & 0xc0) != 0x80) return {};
    code = code << 6 | (next & 0x3f);
  }
  constexpr std::array<char32_t, 3> kLeast{0x80, 0x800, 0x10000};
  const bool surrogate = code >= 0xd800 && code <= 0xdfff;
  return code < kLeast[bytes - 2] || code > 0x10ffff || surrogate ? Character{} : Character{code, bytes};
}

bool ends_line(char32_t code) {
  return (code >= '\n' && code <= '\r') || code == 0x85 || code == 0x2028 || code == 0x2029;
}

// Embeddings, overrides and isolates of direction.
bool reorders(char32_t code) {
  return (code >= 0x202a && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
}

bool is_control(char32_t code) {
  return code < 0x20 || (code >= 0x7f && code <= 0x9f) || ends_line(code) || reorders(code);
}

}  // namespace

std::string printable(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const Character next = first_of(text);
    result += is_control(next.code) ? "?" : text.substr(0, next.bytes);
    text.remove_prefix(next.bytes);
  }
  return result;
}

std::string as_typed(std::string_view text, bool several_lines) {
  std::string result;
  while (!text.empty()) {
    if (text.starts_with("\r\n")) text.remove_prefix(1);
    const Character next = first_of(text);
    if (ends_line(next.code)) {
      result += several_lines ? '\n' : ' ';
    } else if (next.code == '\t' && !several_lines) {
      result += ' ';
    } else if (!reorders(next.code)) {
      result += text.substr(0, next.bytes);
    }
    text.remove_prefix(next.bytes);
  }
  return result;
}

std::vector<std::vector<std::string>> read_table(std::istream&& in) {
  std::vector<std::vector<std::string>> rows;
  for (std::string line; std::getline(in, line);) {
    std::istringstream words{line};
    rows.emplace_back(std::istream_iterator<std::string>{words}, std::istream_iterator<std::string>{});
  }
  return rows;
}

}  // namespace tidemesh
