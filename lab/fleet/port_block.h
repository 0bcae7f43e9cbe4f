#pragma once

#include <vector>

#include "base/result.h"
#include "network/addresses.h"
#include "platform/descriptor.h"

namespace tidemesh::lab {

// The UDP ports of one run, which keep it apart from other runs on the same machine.
struct PortBlock {
  Fd claim;
  AddressPlan plan;
  // For each shard of the switch, a socket on plan.port and on each NAT port above it. The kernel hands every
  // datagram to the shard of the peer that sent it.
  std::vector<std::vector<Fd>> sockets;
};

struct PortRequest {
  size_t shards = 1;
  bool many_ports = false;
  std::vector<std::vector<PeerIndex>> sites;  // each goes to the shard of its first peer
  // Nodes tell each other their addresses, so all hosts of one run must take the same block.
  bool same_on_all_hosts = false;
};

Result<PortBlock> take_port_block(const PortRequest& request);

size_t shard_of(PeerIndex peer, size_t shards);

}  // namespace tidemesh::lab
