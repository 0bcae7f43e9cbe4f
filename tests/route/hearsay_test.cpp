#include "route/hearsay.h"

#include <gmock/gmock.h>

#include "route/relay_pool.h"
#include "route/rig.h"

namespace tidemesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct WordOfASpoiler : Rig {
  void say(size_t witness, size_t relay) {
    hearsay.hear(peer(witness), peer(relay));
    hearsay.review(now());
  }

  Hearsay hearsay{*context};
};

TEST_F(WordOfASpoiler, TakesTwoMembersWhoAreStillThere) {
  say(1, 5);
  say(1, 5);
  EXPECT_THAT(context->denounced, IsEmpty());
  say(2, 5);
  EXPECT_THAT(context->denounced, ElementsAre(peer(5)));
  hearsay.forget(peer(1));
  hearsay.review(now());
  EXPECT_THAT(context->denounced, IsEmpty());
}

TEST_F(WordOfASpoiler, TakesTwoForEachRelay) {
  for (const size_t witness : {1, 2, 3}) {
    say(witness, 4);
    say(witness, 5);
  }
  EXPECT_THAT(context->denounced, IsEmpty());
}

TEST_F(WordOfASpoiler, IsNotPassedOnAtSecondHand) {
  for (const size_t witness : {1, 2, 3}) say(witness, 5);
  EXPECT_TRUE(context->outbox.empty());
}

TEST_F(WordOfASpoiler, GoesToEveryOtherLinkEverMoreSeldomAndOutlastsTheConviction) {
  context->peer_health().mark({peer(5), PeerMark::convicted, kNever});
  hearsay.review(now());
  ASSERT_EQ(context->outbox.size(), 4u);
  EXPECT_EQ(std::get<Barred>(context->outbox[0].message).relay, run(5));

  context->peer_health().lift(PeerMark::convicted);
  for (Duration later{}; later < 100s; later += 100ms) hearsay.review(now() + later);
  EXPECT_EQ(context->outbox.size(), 4u * 10);
  EXPECT_THAT(context->denounced, ElementsAre(peer(5)));
}

// Host 0 sends its camera to the five others, who are its relays too.
struct DenouncedRelays : Rig {
  std::vector<Peer> rested(float load, double kbps_of_first) {
    for (size_t host = 1; host <= 5; ++host)
      route(0, Track::video).subscribers.push_back({.peer = peer(host)});
    pool.recruit(now());
    for (size_t host = 1; host <= 5; ++host) {
      const Rate capacity = Rate::from_kbps(host == 1 ? kbps_of_first : 5000);
      pool.handle_offer(now(), peer(host), {.capacity = capacity, .load = load, .dozing = true});
    }
    pool.review(now());
    std::vector<Peer> idle;
    for (const Relay& relay : pool.relays()) {
      if (relay.weight == 0) idle.push_back(relay.peer);
    }
    return idle;
  }
  void SetUp() override { context->uplink.capacity = Rate::from_kbps(5000); }

  RelayPool pool{*context};
};

TEST_F(DenouncedRelays, AreRestedUpToAQuarterOfThePool) {
  context->denounced = {peer(3), peer(1), peer(2), peer(4), peer(5)};
  EXPECT_THAT(rested(0.1f, 5000), ElementsAre(peer(3)));
}

TEST_F(DenouncedRelays, KeepWorkThatTheOthersCouldNotDo) {
  context->denounced = {peer(1), peer(2)};
  EXPECT_THAT(rested(0.4f, 20'000), ElementsAre(peer(2)));
}

TEST_F(DenouncedRelays, AreRestedHoweverStrongWhileTheOthersHaveRoom) {
  context->denounced = {peer(1)};
  EXPECT_THAT(rested(0.1f, 20'000), ElementsAre(peer(1)));
}

}  // namespace
}  // namespace tidemesh::test
