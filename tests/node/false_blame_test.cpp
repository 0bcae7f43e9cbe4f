// Who answers for a symbol that is not of the frame that passed. A source can sign two frames with one
// number, and two nodes can hold one run under two keys, so it need not be whoever sent it.

#include "relay/overlay.h"
#include "route/rig.h"

namespace tidemesh::test {
namespace {

constexpr size_t kSource = 1, kUpstream = 2, kStandby = 3, kOtherUpstream = 4, kSubscriber = 5;

// Host 0 takes the source's camera from its upstream, and its speech from another.
struct FalseBlame : Rig {
  FalseBlame() {
    video.upstream =
        Upstream{.peer = peer(kUpstream), .live_since = now(), .feed = {.standby = run(kStandby)}};
    frames.second_opinion = peer(kStandby);
    speech.upstream = Upstream{.peer = peer(kOtherUpstream)};
  }

  // Of two symbols.
  Assembly frame(FrameNumber number, size_t bytes = 1500, Duration age = {},
                 const Identity* signer = nullptr) {
    if (!signer) signer = &network[kSource].mesh->identity();
    const PlainFrame plain{{}, now() - age, 40ms, Bytes(bytes)};
    const Bytes sealed = FrameSeal{Seed{1}, signer->id(), video.id}.seal(*signer, number, plain);
    return {header_of(video.id, number, plain, sealed.size()), sealed};
  }
  // Whether the last of them was taken.
  bool give(size_t host, const Assembly& whole, uint8_t symbols = 2) {
    video.clock.learn(now(), {});
    router.trust().admit(now(), &speech, peer(kOtherUpstream), {});
    bool taken = false;
    for (uint8_t place = 0; place < symbols; ++place) {
      const SharedBytes record = whole.plain_symbol(0, place);
      Reader in{*record};
      const std::optional<Sender> sender = router.trust().admit(now(), &video, peer(host), {});
      taken = sender && receiver.absorb(now(), now(), *sender, video, frames,
                                        std::get<Symbol>(read_media_record(in).value()));
    }
    return taken;
  }
  void ten_times(const std::function<void(FrameNumber)>& act) {
    for (FrameNumber number = 10; number <= 100; number += 10, network.run_for(200ms)) {
      receiver.expire(now(), video, frames);
      act(number);
    }
  }

  Mesh& mesh = *network[0].mesh;
  Counters counters;
  std::vector<DeliveredFrame> delivered;
  Uplink uplink{mesh, counters, std::nullopt, std::nullopt, 150ms, now()};
  static constexpr Duration kDeadline = 150ms;
  const DeliveryContext lent{mesh, uplink, counters, tuning, delivered, Seed{1}, kDeadline, 1};
  Router router{mesh, counters, tuning, 150ms, 1, now()};
  FlatMap<StreamId, StreamFrames> streams;
  Mixer mixer{lent, router.wards(), streams};
  Distributor distributor{lent, router, mixer};
  Repair repair{lent};
  Receiver receiver{lent, distributor, repair, router};
  StreamRoute& video = *router.open_route(stream_of(run(kSource), Track::video));
  StreamRoute& speech = *router.open_route(stream_of(run(kSource), Track::speech));
  StreamFrames& frames = streams.obtain(video.id, Seed{1}, network[kSource].mesh->self().id, video.id);
  const Identity twin{Seed{9}};
};

TEST_F(FalseBlame, AnUpstreamWithAnotherFrameOfTheSameNumberIsLeftOnlyForThatStream) {
  ten_times([&](FrameNumber number) {
    give(kUpstream, frame(number), 1);
    give(kStandby, frame(number, 1600));
  });
  EXPECT_EQ(counters.members_shunned, 0u);
  EXPECT_TRUE(lent.mesh.governor().peer_health().has(peer(kUpstream), PeerMark::disputed, video.id));
  EXPECT_FALSE(give(kUpstream, frame(200)));
  EXPECT_TRUE(router.trust().admit(now(), &speech, peer(kOtherUpstream), {}));
}

TEST_F(FalseBlame, SoIsOneThatHadForgottenTheFirstWhenItWasGivenTheSecond) {
  ten_times([&](FrameNumber number) {
    give(kUpstream, frame(number, 1500, 140ms), 1);
    network.run_for(30ms);
    give(kUpstream, frame(number));
  });
  EXPECT_EQ(counters.members_shunned, 0u);
}

TEST_F(FalseBlame, AStandbyThatHoldsTheRunUnderAnotherKeyIsNotShunnedButSpoilsNoMore) {
  ten_times([&](FrameNumber number) { give(kStandby, frame(number, 1500, {}, &twin)); });
  EXPECT_EQ(counters.members_shunned, 0u);
  EXPECT_FALSE(give(kStandby, frame(200, 1500, {}, &twin), 1));
  EXPECT_TRUE(give(kUpstream, frame(200)));
}

// Or a subscriber who missed the frame that refutes it would hold it against this node, time after time.
TEST_F(FalseBlame, AGatewayThatDropsAClaimThatItHasPassedOnTurnsWary) {
  give(kOtherUpstream, frame(11, 1500, 20ms, &twin), 1);
  video.subscribers = {{.peer = peer(kSubscriber)}};
  give(kUpstream, frame(10));
  EXPECT_TRUE(router.trust().wary(now()));
}

TEST_F(FalseBlame, SoDoesOneThatDropsThemForWantOfRoom) {
  for (FrameNumber number = 1000; number < 1512; ++number) give(kOtherUpstream, frame(number), 1);
  video.subscribers = {{.peer = peer(kSubscriber)}};
  give(kUpstream, frame(10), 1);
  EXPECT_TRUE(router.trust().wary(now()));
}

TEST_F(FalseBlame, WhoeverGoesOnSendingClaimsThatAreRefutedIsNoLongerBelieved) {
  ten_times([&](FrameNumber number) {
    give(kOtherUpstream, frame(4'000'000'000, 1500, 20ms, &twin), 1);
    give(kUpstream, frame(number));
  });
  EXPECT_FALSE(give(kOtherUpstream, frame(4'000'000'000, 1500, 20ms, &twin), 1));
}

TEST_F(FalseBlame, AnUpstreamThatSendsWholeFalseFramesIsStillShunned) {
  ten_times([&](FrameNumber number) { give(kUpstream, frame(number, 1500, {}, &twin)); });
  EXPECT_EQ(counters.members_shunned, 1u);
}

TEST_F(FalseBlame, AndSoIsOneThatSendsBothTheFalseAndTheTrue) {
  ten_times([&](FrameNumber number) {
    give(kUpstream, frame(number, 1600, {}, &twin), 1);
    give(kUpstream, frame(number));
  });
  EXPECT_EQ(counters.members_shunned, 1u);
}

TEST_F(FalseBlame, AndOneThatSpoilsAStreamThatNobodyAskedItFor) {
  ten_times([&](FrameNumber number) {
    give(kOtherUpstream, frame(number, 1600, {}, &twin), 1);
    give(kUpstream, frame(number));
  });
  EXPECT_EQ(counters.members_shunned, 1u);
}

}  // namespace
}  // namespace tidemesh::test
