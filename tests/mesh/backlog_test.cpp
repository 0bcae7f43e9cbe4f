#include <gtest/gtest.h>

#include <deque>

#include "mesh/mesh.h"

namespace tidemesh {
namespace {

// Three meshes with no delay between them. The second sends 50 datagrams a second, and cannot reach the
// third.
class BehindABacklog : public testing::Test {
 protected:
  struct Host {
    Host(uint8_t number, const Invitation& invitation, Instant now)
        : address(Address::v4(0xc6120000u + number, 7400)),
          mesh(MeshConfig{Seed{number, 1}, Seed{number, 2}, invitation, "Member", {address}}, counters, now) {
    }
    Address address;
    Counters counters;
    Mesh mesh;
    Instant sends_at = kLongAgo;
  };

  Mesh& add() {
    Invitation invitation{Seed{42}};
    if (!hosts.empty()) invitation.doors = {hosts.front().address};
    Mesh& mesh = hosts.emplace_back(static_cast<uint8_t>(hosts.size() + 1), invitation, now).mesh;
    mesh.set_strength(now, Rate::from_kbps(5000));
    return mesh;
  }
  void pass(Duration time) {
    for (const Instant end = now + time; now < end; now += 5ms) {
      for (size_t from = 0; from < hosts.size(); ++from) take_turn(from);
    }
  }
  void take_turn(size_t from) {
    Host& own = hosts[from];
    own.mesh.handle_timeout(now);
    while (own.mesh.poll_event() || own.mesh.poll_letter()) continue;
    for (Datagram out; now >= own.sends_at && own.mesh.poll_transmit(now, out);) {
      if (from == 1) own.sends_at = now + 20ms;
      for (size_t to = 0; to < hosts.size(); ++to) {
        if (hosts[to].address == out.to && from + to != 3)
          hosts[to].mesh.handle_datagram(now, now, own.address, MutableBytes{out.bytes}.first(out.size));
      }
    }
  }

  std::deque<Host> hosts;
  Instant now{1000s};
};

TEST_F(BehindABacklog, ANodeStillLearnsOfANewcomerSoon) {
  add();
  Mesh& slow = add();
  pass(5s);
  ASSERT_EQ(slow.linked().size(), 1u);
  for (int count = 0; count < 500; ++count) slow.post(slow.linked().front(), Bytes(100));
  const Mesh& newcomer = add();
  pass(3s);
  ASSERT_TRUE(hosts.front().mesh.find(newcomer.self().id));
  EXPECT_TRUE(slow.find(newcomer.self().id));
}

}  // namespace
}  // namespace tidemesh
