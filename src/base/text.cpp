#include "base/text.h"

#include <algorithm>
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

bool is_from_the_right(char32_t code) {
  return (code >= 0x590 && code <= 0x8ff) || code == 0x200f || (code >= 0xfb1d && code <= 0xfdff) ||
         (code >= 0xfe70 && code <= 0xfefc) || (code >= 0x10800 && code <= 0x10fff) ||
         (code >= 0x1e800 && code <= 0x1efff);
}

bool has_any_from_the_right(std::string_view text) {
  for (; !text.empty(); text.remove_prefix(first_of(text).bytes)) {
    if (is_from_the_right(first_of(text).code)) return true;
  }
  return false;
}

// Phones put such a mark before a telephone number. With none, Arabic around it turns +254 700 into 700 254+.
bool opens_number(char32_t code, std::string_view rest) {
  return (code == 0x202a || code == 0x202d || code == 0x2066 || code == 0x2068) &&
         rest.substr(0, 1).find_first_of("+(0123456789") == 0;
}

}  // namespace

std::string printable(std::string_view text) {
  std::string result{text.begin(),
                     std::ranges::find_if_not(text, [](char c) { return c >= ' ' && c <= '~'; })};
  text.remove_prefix(result.size());
  while (!text.empty()) {
    const Character next = first_of(text);
    result += is_control(next.code) ? "?" : text.substr(0, next.bytes);
    text.remove_prefix(next.bytes);
  }
  return result;
}

std::string as_typed(std::string_view text, bool several_lines) {
  const bool marks_numbers = several_lines && has_any_from_the_right(text);
  std::string result;
  while (!text.empty()) {
    if (text.starts_with("\r\n")) text.remove_prefix(1);
    const Character next = first_of(text);
    if (ends_line(next.code)) {
      result += several_lines ? '\n' : ' ';
    } else if (next.code == '\t' && !several_lines) {
      result += ' ';
    } else if (marks_numbers && opens_number(next.code, text.substr(next.bytes))) {
      result += "\xe2\x80\x8e";  // the plain left-to-right mark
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
