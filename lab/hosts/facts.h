#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "scenario/scenario.h"

// What one host has seen of its own peers and the others need to know. None of it is an order: each host
// works out from the scenario what to do.
namespace tidemesh::lab {
namespace fact {

struct Identity {
  PeerIndex peer = 0;
  PeerId id;
};

struct Invitation {
  PeerIndex inviter = 0;
  Duration at{};
  std::string text;
};

// For the events at `moment` that pick the busiest peers.
struct RecentlySent {
  Duration moment{};
  std::vector<uint64_t> bytes;  // by peer; zero for other hosts' peers
};

}  // namespace fact

using Fact = std::variant<fact::Identity, fact::Invitation, fact::RecentlySent>;

}  // namespace tidemesh::lab
