#include "route/rig.h"
#include "route/watchdog.h"

namespace tidemesh::test {
namespace {

using APeerThatSwallowedItsWork = Rig;

TEST_F(APeerThatSwallowedItsWork, IsGivenNoStreamsUntilItHasRelayedAgain) {
  constexpr auto kRelay = FailureDetector::Duty::relay;
  FailureDetector& failures = context->failures;
  Watchdog watchdog{*context};
  while (!context->peer_health().has(peer(2), PeerMark::failed_to_relay))
    failures.on_missed(now(), peer(2), kRelay, 0.02);

  network.run_for(3s);
  watchdog.check(now());
  ASSERT_FALSE(context->peer_health().has(peer(2), PeerMark::failed_to_relay));
  EXPECT_FALSE(watchdog.may_be(PeerRole::heir, peer(2)));

  for (int symbol = 0; symbol < 3; ++symbol) failures.on_arrived(peer(2), kRelay, 0.02);
  EXPECT_TRUE(watchdog.may_be(PeerRole::heir, peer(2)));
}

}  // namespace
}  // namespace tidemesh::test
