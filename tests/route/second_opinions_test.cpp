#include "route/second_opinions.h"

#include "route/rig.h"

namespace tidemesh::test {
namespace {

// Host 2 is the gateway for host 1's speech, and says that it has paused.
struct APause : Rig {
  APause() { stream.upstream = Upstream{.peer = peer(2), .since = now(), .live_since = now()}; }

  // These say that they are getting it, whether they were asked or not.
  void wait(Duration time, std::initializer_list<size_t> witnesses) {
    for (const Instant end = now() + time; now() < end; network.run_for(100ms)) {
      opinions.review(now());
      for (const size_t host : witnesses) opinions.handle_flowing(now(), peer(host), {{stream.id}});
    }
  }

  StreamRoute& stream = route(1, Track::speech);
  SecondOpinions opinions{*context};
};

TEST_F(APause, CostsNobodyARouteOnOneMembersWord) {
  wait(10s, {3});
  EXPECT_FALSE(stream.avoids(peer(2)));
}

TEST_F(APause, IsNotBelievedAgainstTwoWhoAreGettingTheStream) {
  wait(10s, {3, 4});
  EXPECT_TRUE(stream.avoids(peer(2)));
}

TEST_F(APause, ThatEndsAMomentSoonerForOthersIsHeldAgainstNobody) {
  wait(2s, {});
  while (stream.upstream->belied_at == kNever && now() < stream.upstream->since + 10s) wait(100ms, {3, 4, 5});
  ASSERT_NE(stream.upstream->belied_at, kNever);
  stream.pushed_at = now();
  wait(5s, {});
  EXPECT_FALSE(stream.avoids(peer(2)));
}

}  // namespace
}  // namespace tidemesh::test
