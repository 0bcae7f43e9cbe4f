#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

namespace tidemesh {

// An IP address and a UDP port. IPv4 is held in its IPv6-mapped form.
struct Address {
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;

  static Address v4(uint32_t ip_in_host_order, uint16_t port);
  // "192.0.2.1:7400" or "[2001:db8::1]:7400".
  static std::optional<Address> parse(std::string_view text);

  auto operator<=>(const Address&) const = default;
  // Spelt out because the default calls the C library's memcmp, several times for every datagram.
  bool operator==(const Address& other) const { return port == other.port && has_ip_of(other); }
  bool has_ip_of(const Address& other) const {
    return std::memcmp(ip.data(), other.ip.data(), ip.size()) == 0;
  }
  // The same IPv4 address, or the same IPv6 network of 64 bits: all that the outside sees of one site.
  bool has_network_of(const Address& other) const;
  bool is_v4() const;
  uint32_t v4_ip() const;   // in host order; only if is_v4()
  bool is_private() const;  // not routed on the internet
  bool is_loopback() const;
  std::string to_string() const;
};

}  // namespace tidemesh
