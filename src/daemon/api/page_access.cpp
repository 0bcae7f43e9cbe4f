#include "daemon/api/page_access.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>

#include "daemon/api/page_files.h"

namespace tidemesh {
namespace {

// The page has to know whether its tab was reloaded.
constexpr std::string_view kOpenerScript =
    R"(const to = new URL(location.href);)"
    R"(to.search = performance.getEntriesByType("navigation")[0]?.type === "reload" ? "reloaded" : "";)"
    R"(document.forms[0].action = to;)"
    R"(document.forms[0].submit();)";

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

PageKeys PageKeys::draw(std::string address, std::string key) {
  std::array<uint8_t, 16> bytes{};
  randombytes_buf(bytes.data(), bytes.size());
  const std::string nonce = fmt::format("{:02x}", fmt::join(bytes, ""));
  return {std::move(address), key, nonce, mac_of("tidemesh 1 run " + nonce, key),
          mac_of("tidemesh 1 session " + nonce, key)};
}

std::string opener_page() {
  return fmt::format(R"(<!doctype html><meta name="color-scheme" content="dark"><title>Tidemesh</title>)"
                     R"(<link rel="icon" href="data:,"><form method="post"></form><script>{}</script>)",
                     kOpenerScript);
}

std::string opener_policy() {
  return fmt::format(
      "default-src 'none'; script-src '{}'; img-src data:; base-uri 'none'; "
      "form-action 'self'; frame-ancestors 'none'",
      integrity_of(kOpenerScript));
}

std::string tie_to_run(std::string page, const PageKeys& keys) {
  // As text, since a false style sheet could spell out an attribute.
  boost::replace_first(
      page, "</head>",
      fmt::format(R"(<script id="keys" type="text/plain">{} {}</script></head>)", keys.key, keys.session));
  for (const std::string_view name : {"logo.svg", "page.css", "page.js", "start.js"}) {
    const std::string quoted = fmt::format(R"("{}")", name);
    std::string tied = fmt::format(R"("/{}/{}")", keys.files, name);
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

Result<Admitted> admit(const PageRequest& request, const PageKeys& keys) {
  if (const Result<std::string_view> name = admit(request, keys.session)) return Admitted{*name, Access::all};
  if (const Result<std::string_view> name = admit(request, keys.files)) return Admitted{*name, Access::files};
  return admit(request, keys.address).map([&](std::string_view name) -> Admitted {
    if (!request.is_from_browser) return {name, Access::all};
    if (name != "index.html" || !request.is_for_a_tab) return {name, Access::files};
    return {name, request.is_post ? Access::all : Access::opener};
  });
}

std::optional<std::string> answer_challenge(const PageRequest& request, const PageKeys& keys, uint16_t port) {
  constexpr std::string_view kPrefix = "/proof?";
  if (!request.target.starts_with(kPrefix) || !is_loopback(request.host) || !is_own_origin(request))
    return std::nullopt;
  const auto challenge = request.target.substr(kPrefix.size());
  if (challenge.find_first_not_of("0123456789abcdef") != std::string_view::npos) return std::nullopt;
  const std::string mac = mac_of(fmt::format("tidemesh 1 page {} {}", port, challenge), keys.key);
  return fmt::format("{} {} {}", port, mac, keys.nonce);
}

}  // namespace tidemesh
