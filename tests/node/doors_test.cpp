#include "guest/doors.h"

#include <gtest/gtest.h>

#include "mesh/network.h"

namespace tidemesh::test {
namespace {

// Behind a waiting room or a new link, these are all that a newcomer hears of. Each host takes ten.
TEST(FrontDoors, LeadToRoomForAsLongAsAnyNodeHasSome) {
  Network network;
  for (int host = 0; host < 12; ++host) network.add({});
  network.run_for(5s);
  Mesh& mesh = *network[0].mesh;
  const auto open =
      std::ranges::count(mesh.members(), Reach::open, [&](Peer peer) { return mesh.member(peer).reach; });
  ASSERT_GT(open, 6);
  std::vector<GuestMember> guests;
  for (uint32_t each = 1; each <= 10 * open; ++each) {
    const std::vector<guest::Door> doors = guest::front_doors(mesh, {});
    ASSERT_LE(doors.size(), 6u);
    const auto door = std::ranges::find_if(doors, [&](const guest::Door& at) {
      return std::ranges::count(guests, at.run, &GuestMember::host) < 10;
    });
    ASSERT_NE(door, doors.end()) << "guest " << each;
    guests.push_back({{.run = RunTag{each}}, door->run});
    mesh.set_guests(guests);
  }
}

}  // namespace
}  // namespace tidemesh::test
