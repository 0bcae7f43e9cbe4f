#include "fleet/port_block.h"

#include <linux/filter.h>
#include <sys/un.h>

#include "fleet/udp.h"

namespace tidemesh::lab {
namespace {

// The blocks end below the ports that the kernel gives out by itself.
constexpr uint16_t kFirstPort = 20'000;
constexpr uint16_t kBlockPorts = 128;
constexpr uint16_t kBlocks = 64;

// Spreads any run of evenly spaced peers evenly, which a plain remainder would not.
constexpr uint32_t kGoldenRatio = 0x9e3779b1;

// Binding cannot tell whether a block is free, since another run's shared sockets would welcome ours.
// An abstract socket's name can, and the kernel gives it up however this process ends.
Fd claim(uint16_t first_port) {
  Fd fd{socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(name.sun_path + 1, "tidemesh-lab-ports-{}", first_port);
  return bind(fd.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0 ? std::move(fd) : Fd{};
}

// shard_of(), worked out by the kernel from the last two bytes of a datagram's source address.
bool steer_by_sender(const Fd& socket, const PortRequest& request) {
  std::vector<sock_filter> steps{BPF_STMT(BPF_LD | BPF_H | BPF_ABS, static_cast<uint32_t>(SKF_NET_OFF + 14))};
  for (const std::vector<PeerIndex>& site : request.sites) {
    for (const PeerIndex peer : site) {
      steps.insert(steps.end(), {BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, peer + 1, 0, 1),
                                 BPF_STMT(BPF_LD | BPF_IMM, site.front() + 1)});
    }
  }
  steps.insert(steps.end(),
               {BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kGoldenRatio), BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16),
                BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, static_cast<uint32_t>(request.shards)),
                BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16), BPF_STMT(BPF_RET | BPF_A, 0)});
  const sock_fprog program{static_cast<uint16_t>(steps.size()), steps.data()};
  return setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) == 0;
}

Result<PortBlock> take_block(uint16_t number, const PortRequest& request) {
  const auto first = static_cast<uint16_t>(kFirstPort + number * kBlockPorts);
  PortBlock block{
      claim(first),
      {.port = static_cast<uint16_t>(first + 1), .nat_ports = kBlockPorts - 2, .inside_port = first},
      std::vector<std::vector<Fd>>(request.shards)};
  if (!block.claim)
    return fail("another run on this machine has the ports from {}; wait for it to end", first);

  size_t ports = request.many_ports ? 1 + block.plan.nat_ports : 1;
  for (const std::vector<PeerIndex>& site : request.sites) ports = std::max(ports, site.size());
  for (uint16_t port = block.plan.port; port < block.plan.port + ports; ++port) {
    for (std::vector<Fd>& sockets : block.sockets) {
      Result<Fd> socket = open_udp(port, true);
      if (!socket) return tl::unexpected{socket.error()};
      sockets.push_back(std::move(*socket));
    }
    if (!steer_by_sender(block.sockets.front().back(), request)) {
      return fail("this kernel cannot share a UDP port between threads ({}); use Linux 4.5 or later",
                  errno_text());
    }
  }
  return block;
}

}  // namespace

Result<PortBlock> take_port_block(const PortRequest& request) {
  if (request.same_on_all_hosts) return take_block(0, request);
  for (uint16_t number = 1;; ++number) {
    Result<PortBlock> block = take_block(number, request);
    if (block || number == kBlocks - 1) return block;
  }
}

size_t shard_of(PeerIndex peer, size_t shards) { return ((peer + 1) * kGoldenRatio >> 16) * shards >> 16; }

}  // namespace tidemesh::lab
