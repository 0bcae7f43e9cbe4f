#include "route/watchdog.h"

#include "route/rig.h"

namespace tidemesh::test {
namespace {

// Host 2 is the gateway for host 1's camera, of which nothing comes any more.
struct AQuietStream : Rig {
  AQuietStream() { subscribe(stream); }

  void subscribe(StreamRoute& to) {
    to.upstream = Upstream{.peer = peer(2), .since = now(), .live_since = now(), .delivered_at = now()};
    to.upstream->feed.standby = run(3);
  }
  // With each frame's time the gateway says that it has so many more, which were so old when it got them.
  void wait(Duration time, FrameNumber more_frames, Duration age = 40ms) {
    for (const Instant end = now() + time; now() < end;) {
      for (int tick = 0; tick < 7; ++tick) {
        network.run_for(5ms);
        if (other.upstream) other.upstream->delivered_at = now();
        watchdog.check(now());
      }
      Upstream& upstream = *stream.upstream;
      upstream.answered_at = now();
      upstream.feed.next_frame += more_frames;
      upstream.feed.newest_age = age;
      watchdog.audit(now(), stream, upstream);
    }
  }

  StreamRoute& stream = route(1, Track::video);
  StreamRoute& other = route(4, Track::video);
  Watchdog watchdog{*context};
};

TEST_F(AQuietStream, CostsNobodyARouteIfItsSourceHasPaused) {
  wait(3s, 0);
  EXPECT_TRUE(watchdog.may_be(PeerRole::heir, peer(2)));
  EXPECT_FALSE(context->avoids(stream, peer(2)));
}

TEST_F(AQuietStream, CountsAgainstAGatewayThatHasItsFrames) {
  wait(250ms, 1);
  EXPECT_TRUE(watchdog.responsive(peer(2)));
  EXPECT_FALSE(watchdog.may_be(PeerRole::feeder, peer(2)));
}

TEST_F(AQuietStream, DoesNotIfTheyCameTooLateToBePassedOn) {
  wait(1s, 1, 140ms);
  EXPECT_TRUE(watchdog.may_be(PeerRole::heir, peer(2)));
}

TEST_F(AQuietStream, MovesAloneIfTheGatewaysOtherStreamsCome) {
  subscribe(other);
  wait(500ms, 1);
  EXPECT_TRUE(context->avoids(stream, peer(2)));
  EXPECT_TRUE(watchdog.may_be(PeerRole::heir, peer(2)));
}

TEST_F(AQuietStream, SoonShowsThatAGatewayHasStopped) {
  network[2].paused = true;
  wait(200ms, 0);
  EXPECT_FALSE(watchdog.responsive(peer(2)));
  EXPECT_TRUE(watchdog.responsive(peer(3)));
}

TEST_F(AQuietStream, GivesAGatewayThatIsKnownToStallADeadlineLonger) {
  context->peer_health().hear(now(), peer(2), {.tail = 0.1f});
  network[2].paused = true;
  wait(200ms, 0);
  EXPECT_TRUE(watchdog.responsive(peer(2)));
  wait(150ms, 0);
  EXPECT_FALSE(watchdog.responsive(peer(2)));
}

TEST_F(AQuietStream, CountsAgainstNobodyIfThisNodeIsCutOff) {
  network[0].side = 1;
  wait(400ms, 0);
  EXPECT_TRUE(watchdog.responsive(peer(2)));
}

}  // namespace
}  // namespace tidemesh::test
