#include "daemon/cli/invitation_input.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <iostream>

#include "platform/sockets.h"
#include "wire/pasted_invitation.h"

namespace tidemesh {
namespace {

constexpr size_t kMostBytes = 1 << 20;
constexpr size_t kMostKeyBytes = 1024;
// The lines of one paste, or of one program's output, come closer together than this.
constexpr Duration kNextLinePatience = 1s;

Result<Invitation> find_within_limit(std::string_view text) {
  if (text.size() > kMostBytes) return fail("that is over 1 MB: give only the invitation");
  return find_invitation(text);
}

}  // namespace

Result<Invitation> read_invitation_file(const std::filesystem::path& path) {
  std::ifstream file{path, std::ios::binary};
  std::string text(kMostBytes + 1, '\0');
  if (!file || file.read(text.data(), std::ssize(text)).bad())
    return fail("cannot read {} ({}); check --invitation-file", path.string(), errno_text());
  text.resize(static_cast<size_t>(file.gcount()));
  return find_within_limit(text);
}

void join_pieces(std::vector<char*>& words, std::string& whole) {
  if (std::ranges::any_of(words, [](const char* word) { return find_invitation(word).has_value(); })) return;
  for (auto first = words.end(); first != words.begin();) {
    whole = *--first;
    for (auto last = first + 1; last != words.end(); ++last) {
      if (!find_invitation(whole.append("\n").append(*last))) continue;
      for (char* piece : std::span{first, last + 1}) std::memset(piece, 'x', std::strlen(piece));
      *first = whole.data();
      words.erase(first + 1, last + 1);
      return;
    }
  }
}

Result<Invitation> read_invitation_from_input() {
  std::string text;
  std::string part(kMostBytes + 1, '\0');
  while (true) {
    const ptrdiff_t count = read(kStandardInput, part.data(), static_cast<unsigned>(part.size()));
    if (count > 0) text.append(part, 0, static_cast<size_t>(count));
    Result<Invitation> found = find_within_limit(text);
    if (found || count <= 0 || text.size() > kMostBytes) return found;
    if (!text.ends_with('\n')) continue;
    Awaited input{.fd = kStandardInput};
    wait_for({&input, 1}, kNextLinePatience);
    if (!input.ready) return found;
  }
}

// A key is ASCII. So a byte order mark, and the zeros of UTF-16, are simply passed over.
std::string read_key_from_input() {
  std::string key;
  char letter = 0;
  for (size_t count = 0; count < kMostKeyBytes && std::cin.get(letter); ++count) {
    if (letter > ' ' && letter <= '~') key += letter;
    if (letter > '\0' && letter <= ' ' && !key.empty()) break;
  }
  return key;
}

std::string without_invitations(const std::string& text) {
  constexpr std::string_view kLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  std::string shown = text;
  for (size_t at = 0; (at = shown.find(Invitation::kPrefix, at)) != std::string::npos;) {
    at += Invitation::kPrefix.size();
    const size_t end = std::min(shown.find_first_not_of(kLetters, at), shown.size());
    if (end > at) shown.replace(at, end - at, "...");
  }
  return shown;
}

}  // namespace tidemesh
