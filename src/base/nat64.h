#pragma once

#include <span>

#include "base/address.h"

namespace tidemesh {

// How a network with only IPv6 writes IPv4 addresses, for its NAT64 to translate (RFC 6052).
class Nat64 {
 public:
  // A name with only well-known IPv4 addresses, so any IPv6 address for it shows the prefix (RFC 7050).
  static constexpr const char* kName = "ipv4only.arpa";
  static std::optional<Nat64> from_answers(std::span<const Address> answers);

  // Each leaves alone an address that the NAT64 has nothing to do with.
  Address to_v6(const Address& address) const;
  Address to_v4(const Address& address) const;

  bool operator==(const Nat64&) const = default;

 private:
  Nat64(const Address& within, size_t prefix_bytes);
  size_t place_of(size_t v4_byte) const;

  Address prefix_;
  size_t prefix_bytes_;
};

}  // namespace tidemesh
