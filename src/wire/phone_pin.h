#pragma once

#include "wire/invitation.h"
#include "wire/keys.h"

namespace tidemesh {

inline constexpr size_t kPinDigits = 9;

// What callers key in. It follows from the link, so whoever may invite can tell it, and a new link ends it.
inline std::string phone_pin(const Invitation& invitation) {
  constexpr uint64_t kPins = 1'000'000'000;
  const Key key = derive_key(invitation.ticket.value_or(invitation.secret), "tidemesh 1 phone pin");
  return fmt::format("{:0{}}", Reader{key}.u64() % kPins, kPinDigits);
}

inline std::string in_threes(std::string_view pin) {
  return fmt::format("{} {} {}", pin.substr(0, 3), pin.substr(3, 3), pin.substr(6));
}

}  // namespace tidemesh
