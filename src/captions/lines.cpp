#include "captions/lines.h"

#include <fmt/format.h>

#include <boost/locale/encoding_utf.hpp>
#include <sstream>

#include "base/text.h"
#include "client/captions.h"
#include "client/messages.h"

namespace tidemesh::captions {
namespace {

constexpr std::string_view kDoubtBegins = "[…?";

// What is not UTF-8 is taken for Windows-1252, which has the letters of Latin-1 too.
std::string as_utf8(const std::string& bytes) {
  using boost::locale::conv::utf_to_utf;
  if (utf_to_utf<char>(bytes) == bytes) return bytes;
  constexpr std::u32string_view kFrom128 = U"€?‚ƒ„…†‡ˆ‰Š‹Œ?Ž??‘’“”•–—˜™š›œ?žŸ";
  std::u32string letters;
  for (auto at = bytes.begin(); at != bytes.end();) {
    const auto first = at;
    char32_t letter = boost::locale::utf::utf_traits<char>::decode(at, bytes.end());
    if (!boost::locale::utf::is_valid_codepoint(letter)) {
      at = first + 1;
      letter = static_cast<unsigned char>(*first);
      if (letter - 128 < kFrom128.size()) letter = kFrom128[letter - 128];
    }
    letters += letter;
  }
  return utf_to_utf<char>(letters);
}

bool is_mark(std::string_view begins, std::string_view caption) {
  return caption.starts_with(begins) && caption.ends_with(']') &&
         caption.find_first_not_of(" 0123456789s", begins.size()) == caption.size() - 1;
}

}  // namespace

std::string gap_mark(Duration length) { return api::caption_mark(length); }
bool is_gap_mark(std::string_view caption) { return is_mark(api::kGapMarkBegins, caption); }
std::string doubt_mark(Duration length) { return api::caption_mark(length, kDoubtBegins); }
bool is_doubt_mark(std::string_view caption) { return is_mark(kDoubtBegins, caption); }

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

TypedLine parse_typed_line(const std::string& bytes) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  const std::string input =
      as_utf8(bytes.substr(bytes.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  const size_t tab = input.find('\t');
  const size_t name_bytes = tab <= api::kMaxNameBytes ? tab : 0;
  return {printable(as_typed(input.substr(0, name_bytes))), cut_into_lines(input.substr(name_bytes))};
}

}  // namespace tidemesh::captions
