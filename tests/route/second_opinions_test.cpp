#include "route/second_opinions.h"

#include "../governor/strained.h"
#include "route/rig.h"

namespace tidemesh::test {
namespace {

// Host 2 is the gateway for host 1's speech, and says that it has paused.
struct APause : Rig {
  APause() { stream.upstream = Upstream{.peer = peer(2), .since = now(), .live_since = now()}; }

  // These say that they are getting it, whether they were asked or not.
  void wait(Duration time, std::initializer_list<size_t> witnesses) {
    for (const Instant end = now() + time; now() < end; network.run_for(100ms)) {
      for (const size_t host : {2, 3}) context->mesh.probe(now(), peer(host));
      context->peer_health().expire(now());
      opinions.review(now());
      for (const size_t host : witnesses) opinions.handle_flowing(now(), peer(host), {{stream.id}});
    }
  }

  StreamRoute& stream = route(1, Track::speech);
  SecondOpinions opinions{*context};
};

TEST_F(APause, CostsNobodyARouteOnOneMembersWord) {
  wait(10s, {3});
  EXPECT_FALSE(context->avoids(stream, peer(2)));
}

TEST_F(APause, IsNotBelievedAgainstTwoWhoAreGettingTheStream) {
  wait(10s, {3, 4});
  EXPECT_TRUE(context->avoids(stream, peer(2)));
}

TEST_F(APause, IsLeftByANodeThatIsLateItselfButNotHeldAgainstTheGateway) {
  strain(context->governor().health(), now());
  wait(10s, {3, 4});
  EXPECT_TRUE(context->avoids(stream, peer(2)));
  EXPECT_FALSE(has_withheld(2));
}

TEST_F(APause, ThatEndsAMomentSoonerForOthersIsHeldAgainstNobody) {
  wait(2s, {});
  while (stream.upstream->inquiry.belied_at == kNever && now() < stream.upstream->since + 10s)
    wait(100ms, {3, 4, 5});
  ASSERT_NE(stream.upstream->inquiry.belied_at, kNever);
  stream.done_at = now();
  wait(5s, {});
  EXPECT_FALSE(context->avoids(stream, peer(2)));
}

TEST_F(APause, IsNotBelievedAgainstTheSourceItself) {
  wait(10s, {1});
  EXPECT_TRUE(context->avoids(stream, peer(2)));
}

TEST_F(APause, ThatIsFalseCostsTheGatewayItsOtherQuietStreamsAndNoneThatFlows) {
  StreamRoute& quiet = route(3, Track::speech);
  StreamRoute& flowing = route(4, Track::speech);
  quiet.upstream = flowing.upstream = stream.upstream;
  flowing.done_at = now() + 1min;
  wait(10s, {3, 4});
  EXPECT_TRUE(context->avoids(quiet, peer(2)));
  EXPECT_FALSE(context->avoids(flowing, peer(2)));
}

TEST_F(APause, LetsOneSourceAccuseOnlyOneGatewayAtATime) {
  for (const size_t gateway : {2, 3}) {
    stream.upstream = Upstream{.peer = peer(gateway), .since = now(), .live_since = now()};
    wait(10s, {1});
    EXPECT_TRUE(has_withheld(gateway));
  }
  EXPECT_FALSE(has_withheld(2));
}

TEST_F(APause, IsContradictedOnlyByThoseWhoHaveSeveralLaterFrames) {
  stream.done_at = now();
  stream.next_frame = 100;
  opinions.handle_quiet(now(), peer(3), {{{stream.id, 98}}});
  EXPECT_TRUE(context->outbox.empty());
  opinions.handle_quiet(now(), peer(3), {{{stream.id, 90}}});
  EXPECT_EQ(context->outbox.size(), 1u);
}

TEST_F(APause, OfThisNodeItselfIsHeldAgainstNobody) {
  wait(200ms, {});
  network.run_for(6s);
  wait(800ms, {1, 3, 4});
  EXPECT_FALSE(context->avoids(stream, peer(2)));
}

// Host 2 has been left for host 3.
struct AGatewayThatWasLeft : APause {
  AGatewayThatWasLeft() {
    while (!context->avoids(stream, peer(2)) && now() < stream.upstream->since + 10s) wait(100ms, {1});
    stream.upstream = Upstream{.peer = peer(3), .since = now(), .live_since = now()};
  }

  bool is_barred() const { return context->avoids(stream, peer(2)) && has_withheld(2); }
  bool is_free() const { return !context->avoids(stream, peer(2)) && !has_withheld(2); }
};

TEST_F(AGatewayThatWasLeft, StaysBarredWhileTheNextIsInTime) {
  stream.age = 100ms;
  wait(25s, {});
  EXPECT_TRUE(is_barred());
}

TEST_F(AGatewayThatWasLeft, IsSoonTriedAgainIfTheNextIsTooLateButNotBeforeThatOnesExcuseHasRunOut) {
  stream.age = 230ms;
  wait(5s, {});
  EXPECT_TRUE(is_barred());
  wait(2s, {});
  EXPECT_TRUE(is_free());
}

// Frames come, but many have been missed, and the gateway says that they come across a cut.
struct AClaimedCut : APause {
  AClaimedCut() {
    context->usual_loss = 0;
    stream.next_frame = 100;
    stream.done_at = now() + 1min;
    stream.upstream->feed.crossed = true;
    for (const FrameNumber number : {50u, 99u}) stream.upstream->shortfall.add(number, number - 10);
  }
};

TEST_F(AClaimedCut, ExcusesMissedFramesUntilThisNodeHasSeenItForItself) {
  wait(3500ms, {3, 4});
  context->cut_off = true;
  wait(10s, {3, 4});
  EXPECT_FALSE(has_withheld(2));
}

TEST_F(AClaimedCut, ThatIsFalseCostsNoFramesWhileAnotherGatewayIsSought) {
  wait(7s, {3, 4});
  ASSERT_TRUE(context->avoids(stream, peer(2)));
  EXPECT_TRUE(stream.feeding());
}

TEST_F(AClaimedCut, ThatIsFalseGainsOnlyAFewSecondsHoweverOftenItIsMade) {
  for (int round = 0; round < 7; ++round) {
    stream.upstream->feed.crossed = round % 2 == 0;
    wait(1s, {3, 4});
  }
  EXPECT_TRUE(has_withheld(2));
}

// Frames come again, and many were missed while this node's own line lost a fifth of everything.
struct ASpellOfLoss : AClaimedCut {
  ASpellOfLoss() {
    stream.upstream->feed.crossed = false;
    context->usual_loss = 0.2f;
    wait(1s, {3, 4});
  }
};

TEST_F(ASpellOfLoss, IsNotHeldAgainstTheGatewayOnceItIsOver) {
  context->usual_loss = 0;
  wait(5s, {3, 4});
  EXPECT_FALSE(has_withheld(2));
  EXPECT_FALSE(context->avoids(stream, peer(2)));
}

TEST_F(ASpellOfLoss, DoesNotCoverFramesThatAreKeptBackAfterIt) {
  context->usual_loss = 0;
  for (const FrameNumber number : {150u, 199u}) stream.upstream->shortfall.add(number, number - 10);
  wait(5s, {3, 4});
  EXPECT_TRUE(has_withheld(2));
}

TEST_F(ASpellOfLoss, MakesThisNodeNoWitnessAgainstOtherGateways) {
  context->outbox.clear();
  opinions.handle_quiet(now(), peer(3), {{{stream.id, 0}}});
  EXPECT_TRUE(context->outbox.empty());
  context->usual_loss = 0;
  opinions.handle_quiet(now(), peer(3), {{{stream.id, 0}}});
  EXPECT_EQ(context->outbox.size(), 1u);
}

TEST(AShortfall, IsGraveOnlyIfFramesKeepFailingToCome) {
  const auto ever_grave = [](auto comes) {
    Shortfall shortfall;
    FrameNumber next = 0;
    for (FrameNumber number = 0; number < 3000; ++number) {
      if (comes(number)) shortfall.add(number, std::exchange(next, number + 1));
      if (shortfall.is_grave()) return true;
    }
    return false;
  };
  EXPECT_FALSE(ever_grave([](FrameNumber number) { return number % 30 != 0; }));
  EXPECT_FALSE(ever_grave([](FrameNumber number) { return number < 100 || number > 400; }));
  EXPECT_TRUE(ever_grave([](FrameNumber number) { return number % 10 != 0; }));
}

}  // namespace
}  // namespace tidemesh::test
