#include "route/rig.h"
#include "route/watchdog.h"

namespace tidemesh::test {
namespace {

using APeerThatSwallowedItsWork = Rig;

TEST_F(APeerThatSwallowedItsWork, IsGivenNoStreamsUntilItHasRelayedAgain) {
  constexpr auto kRelay = FailureDetector::Duty::relay;
  FailureDetector& failures = context->failures;
  Watchdog watchdog{*context};
  while (!failures.has_failed(now(), peer(2), kRelay)) failures.on_missed(now(), peer(2), kRelay, 0.02);

  network.run_for(3s);
  watchdog.check(now());
  ASSERT_FALSE(failures.has_failed(now(), peer(2), kRelay));
  EXPECT_FALSE(watchdog.sound(peer(2)));

  for (int symbol = 0; symbol < 3; ++symbol) failures.on_arrived(peer(2), kRelay, 0.02);
  EXPECT_TRUE(watchdog.sound(peer(2)));
}

}  // namespace
}  // namespace tidemesh::test
