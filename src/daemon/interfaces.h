#pragma once

#include <vector>

#include "platform/network.h"

namespace tidemesh {

// How far away an address can be reached from, firewalls aside.
enum class Scope : uint8_t { machine, network, internet };
Scope scope_of(const Address& address);

// The addresses at which a socket bound to `bound` may be reached, the most useful first. For a socket bound
// to every interface those are the machine's own, and loopback only if it has no other.
std::vector<Address> addresses_of(const Address& bound);
// The few that are worth telling. `outgoing` is the one that IPv4 leaves from for the internet.
std::vector<Address> choose_addresses(std::vector<InterfaceAddress> all,
                                      const std::optional<Address>& outgoing, uint16_t port);

// Whether the machine has a default route for IPv6, and none for IPv4.
bool has_only_ipv6();

// Whether one of these is an IPv4 address that a router's NAT stands in front of.
bool could_use_mapping(const std::vector<Address>& addresses);

}  // namespace tidemesh
