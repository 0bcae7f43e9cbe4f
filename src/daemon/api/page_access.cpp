#include "daemon/api/page_access.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>

#include "daemon/api/page_files.h"

namespace tidemesh {
namespace {

// Any port will do, so that the page also works through a forwarded one.
bool is_loopback(std::string_view host) {
  const std::string_view name = host.substr(0, host.find(':'));
  const std::string_view port = host.substr(std::min(name.size() + 1, host.size()));
  return (name == "127.0.0.1" || name == "localhost") &&
         std::ranges::all_of(port, [](char c) { return c >= '0' && c <= '9'; });
}

bool is_own_origin(const PageRequest& request) {
  // Browsers leave Origin out when they load a page, and never when they open a WebSocket.
  if (!request.origin) return !request.websocket;
  return *request.origin == fmt::format("http://{}", request.host);
}

std::string mac_of(std::string_view text, std::string_view token) {
  crypto_auth_hmacsha256_state state;
  std::array<uint8_t, crypto_auth_hmacsha256_BYTES> mac;
  crypto_auth_hmacsha256_init(&state, reinterpret_cast<const uint8_t*>(token.data()), token.size());
  crypto_auth_hmacsha256_update(&state, reinterpret_cast<const uint8_t*>(text.data()), text.size());
  crypto_auth_hmacsha256_final(&state, mac.data());
  return fmt::format("{:02x}", fmt::join(mac, ""));
}

std::string integrity_of(std::string_view script) {
  constexpr int kVariant = sodium_base64_VARIANT_ORIGINAL;
  std::array<uint8_t, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const uint8_t*>(script.data()), script.size());
  std::array<char, sodium_base64_ENCODED_LEN(crypto_hash_sha256_BYTES, kVariant)> text{};
  return fmt::format("sha256-{}",
                     sodium_bin2base64(text.data(), text.size(), hash.data(), hash.size(), kVariant));
}

}  // namespace

RunToken RunToken::draw(std::string_view token) {
  std::array<uint8_t, 16> bytes{};
  randombytes_buf(bytes.data(), bytes.size());
  const std::string nonce = fmt::format("{:02x}", fmt::join(bytes, ""));
  return {nonce, mac_of("tidemesh 1 run " + nonce, token)};
}

std::string tie_to_run(std::string page, const RunToken& run) {
  for (const std::string_view name : {"logo.svg", "page.css", "page.js", "start.js"}) {
    const std::string quoted = fmt::format(R"("{}")", name);
    std::string tied = fmt::format(R"("/{}/{}")", run.text, name);
    if (name.ends_with(".js") && page.find(quoted) != std::string::npos)
      tied += fmt::format(R"( integrity="{}")", integrity_of(page_file(name).value()));
    boost::replace_all(page, quoted, tied);
  }
  return page;
}

Result<std::string_view> admit(const PageRequest& request, std::string_view token) {
  if (!is_loopback(request.host)) return fail("This page is served only as 127.0.0.1 or localhost.");
  if (!is_own_origin(request)) return fail("Other sites may not use this page.");

  const std::string prefix = fmt::format("/{}/", token);
  const std::string_view path = request.target.substr(0, request.target.find('?'));
  if (path.size() < prefix.size() || sodium_memcmp(path.data(), prefix.data(), prefix.size()) != 0) {
    return fail("Open the whole address that tidemesh printed when it started, up to its last slash.");
  }
  return path.size() == prefix.size() ? "index.html" : path.substr(prefix.size());
}

std::optional<std::string> answer_challenge(const PageRequest& request, std::string_view token,
                                            const RunToken& run, uint16_t port) {
  constexpr std::string_view kPrefix = "/proof?";
  if (!request.target.starts_with(kPrefix) || !is_loopback(request.host) || !is_own_origin(request))
    return std::nullopt;
  const auto challenge = request.target.substr(kPrefix.size());
  if (challenge.find_first_not_of("0123456789abcdef") != std::string_view::npos) return std::nullopt;
  const std::string mac = mac_of(fmt::format("tidemesh 1 page {} {}", port, challenge), token);
  return fmt::format("{} {} {}", port, mac, run.nonce);
}

}  // namespace tidemesh
