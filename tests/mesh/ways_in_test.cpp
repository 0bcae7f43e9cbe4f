#include <gmock/gmock.h>

#include "mesh/network.h"

namespace tidemesh::test {
namespace {

TEST(WaysIn, PublicMembersWhoStartTogetherFindThatTheyAreOpen) {
  Network network;
  for (size_t host = 0; host < 3; ++host) network.add({.ipv6 = true});  // so with no translator
  network.run_for(5s);
  for (size_t host = 0; host < 3; ++host) network.start(host);
  network.run_for(15s);
  for (size_t host = 0; host < 3; ++host) EXPECT_EQ(network[host].mesh->self().reach, Reach::open) << host;
}

TEST(WaysIn, InvitationsServeThoseWhoHaveOnlyIpv6) {
  Network network;
  for (size_t host = 0; host < 5; ++host) {
    network.add({});
    const Address v6 = Address::parse("[2001:db8:" + std::to_string(host) + "::1]:7400").value();
    network[host].mesh->set_local_addresses(network.clock(host), {network[host].address, v6});
  }
  network.run_for(10s);
  const std::vector<Address> doors = network[4].mesh->invitation(3).doors;
  EXPECT_EQ(std::ranges::count(doors, true, &Address::is_v4), 3);
  EXPECT_EQ(std::ranges::count(doors, false, &Address::is_v4), 2);
  EXPECT_EQ(std::ranges::count(network[4].mesh->invitation(24).doors, false, &Address::is_v4), 5);
}

}  // namespace
}  // namespace tidemesh::test
