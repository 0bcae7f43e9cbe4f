#include "wire/pasted_invitation.h"

#include <algorithm>
#include <charconv>

namespace tidemesh {
namespace {

// Eight names of the greatest length make 3,100 letters.
constexpr size_t kMostLetters = 4096;
// A long thread of mails may quote one a few dozen times.
constexpr size_t kMostTried = 64;
// One for each scanner that has wrapped the link in its own.
constexpr int kMostEscapes = 4;

bool is_letter(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') || c == '-' || c == '_';
}

char lower(char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c; }

std::string unescaped(std::string_view text, char escape) {
  std::string plain;
  while (!text.empty()) {
    const std::string_view digits = text.substr(1, 2);
    uint8_t value = 0;
    const bool is_escape =
        text[0] == escape && digits.size() == 2 &&
        std::from_chars(digits.data(), digits.data() + 2, value, 16).ptr == digits.data() + 2;
    plain += is_escape ? static_cast<char>(value) : text[0];
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return plain;
}

// An invitation is ASCII, so all else becomes a space.
std::string from_utf16(std::string_view text, bool is_high_first) {
  std::string plain;
  for (; text.size() >= 2; text.remove_prefix(2))
    plain += text[!is_high_first] == 0 ? text[is_high_first] : ' ';
  return plain;
}

// Only what an invitation can hold, and the places where one could end.
struct Letters {
  std::string text;
  std::vector<size_t> ends;
};

Letters letters_of(std::string text) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff"))
    text = from_utf16(text, text[0] == '\xfe');
  std::erase(text, '\0');  // UTF-16 with no byte order mark
  if (text.find("tidemesh1-5F") != std::string::npos) text = unescaped(text, '-');  // Proofpoint's way
  for (int i = 0; i < kMostEscapes; ++i) text = unescaped(text, '%');
  Letters letters;
  for (const char c : text + ' ') {
    const bool may_end = !is_letter(c) || c == '-' || c == '_';
    if (may_end && (letters.ends.empty() || letters.ends.back() != letters.text.size()))
      letters.ends.push_back(letters.text.size());
    if (is_letter(c)) letters.text += c;
  }
  return letters;
}

Result<Invitation> read_from(const Letters& letters, size_t body) {
  const auto parse = [&](size_t end) {
    return Invitation::parse(std::string{Invitation::kPrefix} + letters.text.substr(body, end - body));
  };
  Result<Invitation> found = parse(body);
  for (auto end = std::ranges::upper_bound(letters.ends, body);
       !found && end != letters.ends.end() && *end <= body + kMostLetters; ++end)
    found = parse(*end);
  return found;
}

}  // namespace

Result<Invitation> find_invitation(std::string_view text) {
  const Letters letters = letters_of(std::string{text});
  Result<Invitation> found = Invitation::parse("");
  std::string_view rest = letters.text;
  for (size_t tried = 0; tried < kMostTried; ++tried) {
    const auto prefix = std::ranges::search(rest, Invitation::kPrefix, {}, lower);
    if (prefix.empty()) break;
    rest = {prefix.end(), rest.end()};
    Result<Invitation> next = read_from(letters, letters.text.size() - rest.size());
    if (found && next && std::tie(found->secret, found->ticket) != std::tie(next->secret, next->ticket))
      return fail("that holds two different invitations: give only the one that you mean");
    if (!found) found = std::move(next);
  }
  return found;
}

}  // namespace tidemesh
