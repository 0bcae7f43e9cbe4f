#pragma once

#include <vector>

#include "base/address.h"

namespace tidemesh {

// How far away an address can be reached from, firewalls aside.
enum class Scope : uint8_t { machine, network, internet };
Scope scope_of(const Address& address);

// The addresses at which a socket bound to `bound` may be reached, widest scope first. For a socket bound to
// every interface those are the machine's own, and loopback only if it has no other.
std::vector<Address> addresses_of(const Address& bound);

// Whether one of these is an IPv4 address that a router's NAT stands in front of.
bool could_use_mapping(const std::vector<Address>& addresses);

}  // namespace tidemesh
