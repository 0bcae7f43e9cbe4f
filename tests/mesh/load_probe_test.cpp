#include <gtest/gtest.h>

#include "mesh/network.h"
#include "mesh/parts.h"

namespace tidemesh::test {
namespace {

constexpr auto kIn = DelaySample::Direction::in;

TEST(LoadProbe, LightensALoadAgainThatOverrunsTheLineTwice) {
  constexpr Duration kTolerance = 500us;
  LoadProbe::Lighter lighter{.peer = {}, .rate = Rate::from_kbps(2000)};
  EXPECT_FALSE(lighter.lighten(20ms, kTolerance));
  // One burst of other traffic is no reason.
  EXPECT_FALSE(lighter.lighten(1ms, kTolerance));
  EXPECT_FALSE(lighter.lighten(20ms, kTolerance));
  EXPECT_EQ(lighter.rate, Rate::from_kbps(2000));

  // By the lesser rise, to a load that would still show four tolerances.
  EXPECT_TRUE(lighter.lighten(8ms, kTolerance));
  EXPECT_EQ(lighter.rate, Rate::from_kbps(500));
}

// For minutes nobody can send a load that would tell.
TEST(LoadProbe, IsRepeatedUntilItCanTell) {
  Network network;
  network.jitter = 5ms;
  for (int i = 0; i < 3; ++i) network.add({.upload = Rate::from_kbps(400)});
  network.run_for(400s);
  const HiddenQueue& hidden = network[0].mesh->hidden_queue();
  ASSERT_TRUE(hidden.passed_inconclusively(kIn));
  ASSERT_GE(network[0].mesh->parts_->load_probe.tallies_[static_cast<size_t>(kIn)].tries, 24);

  network[0].wants = {network.add({.upload = Rate::from_kbps(100'000)})};
  network.run_until([&] { return !hidden.passed_inconclusively(kIn); }, 600s);
  EXPECT_FALSE(hidden.passed_inconclusively(kIn));
}

}  // namespace
}  // namespace tidemesh::test
