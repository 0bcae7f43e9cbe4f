#include "https/proxy.h"

#include <sodium.h>

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "base/bytes.h"

namespace tidemesh::https {
namespace {

Bytes unescaped(std::string_view text) {
  Bytes plain;
  while (!text.empty()) {
    uint8_t byte = 0;
    const bool is_escape = text.size() >= 3 && text[0] == '%' &&
                           std::from_chars(text.data() + 1, text.data() + 3, byte, 16).ptr == text.data() + 3;
    plain.push_back(is_escape ? byte : static_cast<uint8_t>(text[0]));
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return plain;
}

std::string base64_of(ByteView bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  return sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(),
                           sodium_base64_VARIANT_ORIGINAL);
}

}  // namespace

bool Proxy::serves(const DoorName& door) const {
  std::vector<std::string> names;
  boost::split(names, exceptions, boost::is_any_of(", "));
  return std::ranges::none_of(names, [&](const std::string& each) {
    const std::string domain = "." + boost::trim_copy_if(each, boost::is_any_of("*."));
    return each == "*" || boost::iends_with("." + door.host, domain) ||
           boost::iends_with(fmt::format(".{}:{}", door.host, door.port), domain);
  });
}

std::optional<Proxy> Proxy::parse(std::string_view url) {
  constexpr std::string_view kScheme = "http://";
  if (url.starts_with(kScheme)) url.remove_prefix(kScheme.size());
  if (url.ends_with('/')) url.remove_suffix(1);
  if (url.find("://") != url.npos) return std::nullopt;
  std::string authorization;
  if (const size_t at = url.rfind('@'); at != url.npos && at > 0) {
    authorization = "Basic " + base64_of(unescaped(url.substr(0, at)));
    url.remove_prefix(at + 1);
  }
  const std::optional<DoorName> name =
      DoorName::parse(std::string{url} + (url.find(':') == url.npos ? ":80" : ""));
  return name ? std::optional{Proxy{*name, authorization}} : std::nullopt;
}

}  // namespace tidemesh::https
