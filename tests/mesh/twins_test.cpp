// Two runs of one identity, as from a copied state folder.
#include <gtest/gtest.h>

#include "mesh/network.h"

namespace tidemesh::test {
namespace {

constexpr size_t kOld = 4;
constexpr size_t kNew = 5;

struct Twins : testing::TestWithParam<int> {
  void SetUp() override {
    for (size_t host = 0; host <= kNew; ++host) network.add({.nat = host < kOld ? Reach::open : Reach::cone});
    network.crash(kNew);
    network.copy_identity(kOld, kNew);
    network.run_for(30s);
  }
  bool gives_way(size_t host) { return network[host].mesh->gives_way_to_twin(); }

  // It takes a while to leave, as it would with something to hand over.
  size_t settle() {
    EXPECT_LT(network.run_until([&] { return gives_way(kOld) || gives_way(kNew); }, 15s), 15s);
    const size_t loser = gives_way(kOld) ? kOld : kNew;
    const size_t winner = kOld + kNew - loser;
    network.run_for(5s);
    network[loser].mesh->leave(network.clock(loser), 0);
    network.run_for(200ms);
    network.crash(loser);
    network.run_for(20s);
    EXPECT_FALSE(gives_way(winner));
    EXPECT_TRUE(network.everyone_knows_everyone());
    return loser;
  }

  Network network{static_cast<uint64_t>(GetParam())};
};

TEST_P(Twins, TheNewcomerGivesWay) {
  network.start(kNew);
  EXPECT_EQ(settle(), kNew);
}

TEST_P(Twins, ARelayGivesWayToAPerson) {
  network[kOld].mesh->set_relays_only(network.clock(kOld), true);
  network.start(kNew);
  EXPECT_EQ(settle(), kOld);
}

TEST_P(Twins, OneStaysIfTheyStartTogether) {
  network.start(kOld);
  network.start(kNew);
  settle();
}

TEST_P(Twins, NobodyGivesWayToOneThatHasDied) {
  network[kOld].side = 1;
  network.start(kNew);
  network.run_for(20s);
  network.crash(kNew);
  network[kOld].side = 0;
  network.run_for(60s);
  EXPECT_FALSE(gives_way(kOld));
  EXPECT_TRUE(network.everyone_knows_everyone());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Twins, testing::Range(1, 5));

}  // namespace
}  // namespace tidemesh::test
