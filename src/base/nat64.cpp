#include "base/nat64.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr size_t kReservedByte = 8;
constexpr std::array<uint32_t, 2> kWellKnown{0xc00000aa, 0xc00000ab};  // 192.0.0.170 and 171

}  // namespace

Nat64::Nat64(const Address& within, size_t prefix_bytes) : prefix_bytes_(prefix_bytes) {
  std::copy_n(within.ip.begin(), prefix_bytes, prefix_.ip.begin());
}

std::optional<Nat64> Nat64::from_answers(std::span<const Address> answers) {
  for (const Address& answer : answers) {
    if (answer.is_v4()) continue;
    for (const size_t bytes : {12, 8, 7, 6, 5, 4}) {
      const Nat64 guess{answer, bytes};
      const Address inner = guess.to_v4(answer);
      if (inner.is_v4() && std::ranges::count(kWellKnown, inner.v4_ip()) > 0) return guess;
    }
  }
  return std::nullopt;
}

size_t Nat64::place_of(size_t v4_byte) const {
  const size_t place = prefix_bytes_ + v4_byte;
  return prefix_bytes_ <= kReservedByte && place >= kReservedByte ? place + 1 : place;
}

Address Nat64::to_v6(const Address& address) const {
  if (!address.is_v4() || address.is_private() || address.is_loopback()) return address;
  Address outer{prefix_.ip, address.port};
  for (size_t i = 0; i < 4; ++i) outer.ip[place_of(i)] = address.ip[12 + i];
  return outer;
}

Address Nat64::to_v4(const Address& address) const {
  Address inner = Address::v4(0, address.port);
  for (size_t i = 0; i < 4; ++i) inner.ip[12 + i] = address.ip[place_of(i)];
  return to_v6(inner) == address ? inner : address;
}

}  // namespace tidemesh
