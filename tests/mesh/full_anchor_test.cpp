#include <gtest/gtest.h>

#include "mesh/network.h"

namespace tidemesh::test {
namespace {

// See journal/bug-full-anchor.md.
TEST(AnAnchor, ThatShedsANodeForWantOfRoomIsNotKeptByIt) {
  constexpr size_t kMembers = 24;
  constexpr size_t kCrowd = 295;
  Network network;
  network.loss = 0;
  network.add({.access = 1ms});
  while (network.size() < kMembers) network.add({});
  network.run_for(8s);
  const RunTag hub = network[0].mesh->self().run;
  const auto is_anchored = [&](size_t host) {
    return std::ranges::count(network[host].mesh->self().anchors, hub) > 0;
  };
  std::vector<size_t> shed;
  for (size_t host = 1; host < kMembers; ++host) {
    if (is_anchored(host)) shed.push_back(host);
  }

  // A crowd that reaches nobody else fills it for a moment.
  network.invitation.doors = {network[0].address};
  std::set<Address> crowd;
  network.drops = [&](const Network::Packet& packet) {
    return crowd.contains(packet.from) && packet.to != network[0].address;
  };
  while (crowd.size() < kCrowd) crowd.insert(network[network.add({})].address);
  const auto is_shed = [&](size_t host) {
    return network[host].mesh->is_full(network.clock(host), *network.peer(host, 0));
  };
  network.run_until([&] { return std::ranges::count_if(shed, is_shed) >= 3; }, 3s);
  for (size_t host = kMembers; host < network.size(); ++host) network.crash(host);
  std::erase_if(shed, std::not_fn(is_shed));
  ASSERT_GE(shed.size(), 3U);

  network.run_for(3s);
  EXPECT_EQ(std::ranges::count_if(shed, is_anchored), 0);
}

}  // namespace
}  // namespace tidemesh::test
