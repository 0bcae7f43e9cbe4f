#include "base/address.h"

#include <fmt/core.h>
#include "platform/inet.h"

#include <algorithm>
#include <charconv>

namespace tidemesh {
namespace {

constexpr std::array<uint8_t, 12> kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Address Address::v4(uint32_t ip_in_host_order, uint16_t port) {
  Address address{.port = port};
  std::ranges::copy(kMappedPrefix, address.ip.begin());
  for (int i = 0; i < 4; ++i) address.ip[12 + i] = static_cast<uint8_t>(ip_in_host_order >> (24 - 8 * i));
  return address;
}

std::optional<Address> Address::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  uint16_t port = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, port);
  if (error != std::errc{} || stop != end) return std::nullopt;

  const std::string host{text.substr(0, colon)};
  if (host.starts_with('[') && host.ends_with(']')) {
    Address address{.port = port};
    if (inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), address.ip.data()) != 1)
      return std::nullopt;
    return address;
  }
  uint32_t ip = 0;
  if (inet_pton(AF_INET, host.c_str(), &ip) != 1) return std::nullopt;
  return v4(ntohl(ip), port);
}

bool Address::is_v4() const {
  return std::memcmp(kMappedPrefix.data(), ip.data(), kMappedPrefix.size()) == 0;
}

bool Address::has_network_of(const Address& other) const {
  const bool is_global_v6 = (ip[0] & 0xe0) == 0x20;
  return is_global_v6 ? std::equal(ip.begin(), ip.begin() + 8, other.ip.begin()) : has_ip_of(other);
}

uint32_t Address::v4_ip() const { return uint32_t{ip[12]} << 24 | ip[13] << 16 | ip[14] << 8 | ip[15]; }

// RFC 1918, RFC 4193, link-local, and the 100.64/10 of RFC 6598.
bool Address::is_private() const {
  if (!is_v4()) return (ip[0] & 0xfe) == 0xfc || ip[0] == 0xfe;
  const uint32_t v4 = v4_ip();
  return v4 >> 24 == 10 || v4 >> 20 == 0xac1 || v4 >> 16 == 0xc0a8 || v4 >> 16 == 0xa9fe || v4 >> 22 == 0x191;
}

bool Address::is_loopback() const {
  return is_v4() ? v4_ip() >> 24 == 127
                 : ip == std::array<uint8_t, 16>{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
}

std::string Address::to_string() const {
  if (is_v4()) return fmt::format("{}.{}.{}.{}:{}", ip[12], ip[13], ip[14], ip[15], port);
  char text[INET6_ADDRSTRLEN];
  inet_ntop(AF_INET6, ip.data(), text, sizeof text);
  return fmt::format("[{}]:{}", text, port);
}

}  // namespace tidemesh
