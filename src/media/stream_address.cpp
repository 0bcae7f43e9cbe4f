#include "media/stream_address.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <iostream>

namespace tidemesh::media {
namespace {

constexpr size_t kLongestAddress = 1000;  // FFmpeg cuts what is longer
// What a copy from a mail or a file brings with it.
constexpr std::string_view kAroundAnAddress = " \t\r\n\"'<>\xef\xbb\xbf\xc2\xa0";

std::string lowered(std::string_view text) {
  std::string lower;
  for (const unsigned char letter : text) lower += static_cast<char>(std::tolower(letter));
  return lower;
}

}  // namespace

Result<StreamAddress> StreamAddress::read(std::string_view word, std::span<const std::string_view> schemes) {
  if (word != "-") return parse(word, schemes);
  std::string line(2 * kLongestAddress, '\0');
  std::cin >> std::ws;
  std::cin.get(line.data(), static_cast<std::streamsize>(line.size()));
  return parse(line.substr(0, static_cast<size_t>(std::cin.gcount())), schemes);
}

Result<StreamAddress> StreamAddress::parse(std::string_view text, std::span<const std::string_view> schemes) {
  text.remove_prefix(std::min(text.find_first_not_of(kAroundAnAddress), text.size()));
  text = text.substr(0, text.find_last_not_of(kAroundAnAddress) + 1);
  const size_t mark = text.find("://");
  const std::string scheme = lowered(text.substr(0, mark));
  if (mark == text.npos || std::ranges::count(schemes, scheme) == 0)
    return fail("a stream's address must begin with one of these, and :// after it: {}",
                fmt::join(schemes, ", "));
  if (text.size() > kLongestAddress)
    return fail("a stream's address may have at most {} bytes", kLongestAddress);
  // FFmpeg reads what follows a space as options.
  if (std::ranges::any_of(text, [](unsigned char letter) { return letter <= ' ' || letter == 0x7f; }))
    return fail(
        "a stream's address has no spaces; put a / between the server and the key, and %20 for a space");
  const std::string_view rest = text.substr(mark + 3);
  if (rest.empty() || std::strchr("/?#", rest.front()) != nullptr) return fail("that address names no host");
  return StreamAddress{scheme + std::string{text.substr(mark)}};
}

// If an @ follows a slash, either a password has the one or a key the other, and the host cannot be told.
std::string StreamAddress::shown() const {
  const std::string_view rest = std::string_view{url_}.substr(scheme().size() + 3);
  std::string_view host = rest.substr(0, rest.find_first_of("/?#"));
  const bool is_unclear = rest.find('@', host.size()) != rest.npos;
  host.remove_prefix(host.rfind('@') + 1);
  const size_t port_at = std::min(host.find(':', host.starts_with('[') ? host.find(']') : 0), host.size());
  const bool is_plain = host.find_first_not_of(":0123456789", port_at) == host.npos &&
                        std::ranges::all_of(host, [](unsigned char letter) {
                          return std::isalnum(letter) || std::strchr(".-_:[]", letter) != nullptr;
                        });
  return fmt::format("{}://{}", scheme(), is_unclear || !is_plain ? "..." : host);
}

void StreamAddress::pass_to_next_program() const {
  static std::string setting;
  setting = fmt::format("{}={}", kVariable, url_);
  putenv(setting.data());
}

bool is_stream_address(std::string_view word) { return word == "-" || word.find(":/") != word.npos; }

std::string up_to_stream_address(std::string_view text) {
  const std::string lower = lowered(text);
  size_t first = text.npos;
  for (const std::string_view scheme : kSourceSchemes)
    first = std::min(first, lower.find(std::string{scheme} + ":/"));
  return fmt::format("{}{}", text.substr(0, first), first == text.npos ? "" : "(a stream's address)");
}

bool names_a_stream(std::string_view text) { return up_to_stream_address(text) != text; }

}  // namespace tidemesh::media
