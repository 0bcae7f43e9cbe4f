#include <gtest/gtest.h>

#include <ranges>

#include "mesh/links.h"

namespace tidemesh::test {
namespace {

// One member and 320 others who have links to it alone.
class AHub : public testing::Test {
 protected:
  static constexpr size_t kSpokes = 320;
  static constexpr Peer kHub{};

  AHub() {
    for (size_t place = 0; place < kSpokes; ++place) {
      Links& spoke = spokes.emplace_back(counters, place);
      const Slot here = hub.reserve_slot();
      const Slot there = spoke.reserve_slot();
      const Address address = Address::v4(static_cast<uint32_t>(place), 1);
      const Timing timing{.sent_at = now, .need = Need::firm};
      hub.attach(now, static_cast<Peer>(place), {here, there, {{1}, {2}}, address, now, timing});
      spoke.attach(now, kHub, {there, here, {{2}, {1}}, address, now, timing});
    }
  }

  void deliver(Datagram& datagram, Links& to) const {
    const MutableBytes bytes{datagram.bytes.data(), datagram.size};
    const auto arrival = to.is_attached(Slot{Reader{bytes}.u16()})
                             ? to.open(now, now, datagram.to, Slot{Reader{bytes}.u16()}, bytes)
                             : std::nullopt;
    if (arrival && arrival->for_mesh && !arrival->body.empty()) to.handle_close(now, arrival->from);
  }

  void run_for(Duration time, const auto& twice_a_second) {
    for (const Instant end = now + time; now < end; now += 10ms) {
      if (now.time_since_epoch() % 500ms == 0ms) twice_a_second();
      hub.handle_timeout(now);
      for (Datagram out; hub.poll_transmit(now, out); ++sent) deliver(out, spokes[out.to.v4_ip()]);
      for (Links& spoke : spokes | std::views::drop(dead)) {
        spoke.handle_timeout(now);
        for (Datagram out; spoke.poll_transmit(now, out);) deliver(out, hub);
      }
    }
  }

  Instant now{1000s};
  size_t sent = 0;  // by the hub
  size_t dead = 0;  // the first spokes
  Counters counters;
  Links hub{counters, 1};
  std::deque<Links> spokes;
};

TEST_F(AHub, ShedsLinksBeyondItsLimitButNoneThatItWantsOrGossipsOn) {
  constexpr size_t kWanted = kSpokes - 1;
  constexpr size_t kPartner = kSpokes - 2;
  run_for(8s, [&] {
    for (Links& spoke : spokes) spoke.want(now, kHub);
    hub.want(now, static_cast<Peer>(kWanted));
    spokes[kPartner].want_partner(now, kHub);
  });
  EXPECT_EQ(hub.up().size(), 270U);
  EXPECT_TRUE(spokes[kWanted].view(kHub).up);
  EXPECT_TRUE(spokes[kPartner].view(kHub).up);
  for (const Links& spoke : spokes) {
    EXPECT_NE(spoke.view(kHub).up, spoke.is_full(now, kHub));
    EXPECT_EQ(spoke.lost(), 0U);
  }
}

TEST_F(AHub, ShedsLooseLinksFirst) {
  constexpr size_t kLoose = 100;
  run_for(8s, [&] {
    for (size_t place = 0; place < kSpokes; ++place) {
      const auto peer = static_cast<Peer>(place);
      if (place < kSpokes - kLoose) spokes[place].want(now, kHub);
      if (place >= kSpokes - kLoose && hub.view(peer).up) hub.want_loosely(now, peer);
    }
  });
  EXPECT_EQ(hub.up().size(), 270U);
  for (const Links& spoke : spokes | std::views::take(kSpokes - kLoose)) EXPECT_TRUE(spoke.view(kHub).up);
}

TEST_F(AHub, HasUnder300LinksASecondAfterACrowdHasCome) {
  run_for(1100ms, [&] {
    for (Links& spoke : spokes) spoke.want(now, kHub);
  });
  EXPECT_EQ(hub.up().size(), 285U);
}

TEST_F(AHub, LetsNewcomersGoAfterTheirFirstWordsIfTheyAloneFillIt) {
  const auto all_want = [&] {
    for (Links& spoke : spokes) spoke.want(now, kHub);
  };
  run_for(150ms, all_want);
  EXPECT_EQ(hub.up().size(), kSpokes);
  run_for(450ms, all_want);
  EXPECT_EQ(hub.up().size(), 290U);
}

class ARelayWithManySeats : public AHub {
 protected:
  static constexpr size_t kSeats = 100;

  ARelayWithManySeats() {
    for (size_t other = kSeats; other < kSpokes; ++other) hub.forget(static_cast<Peer>(other));
    relay_for(8s);
  }

  void relay_for(Duration time) {
    run_for(time, [&] {
      for (size_t seat = 0; seat < kSeats; ++seat) hub.want_loosely(now, static_cast<Peer>(seat));
    });
  }
};

TEST_F(ARelayWithManySeats, KeepsEachLinkUpWithADatagramInTwoSeconds) {
  sent = 0;
  relay_for(20s);
  EXPECT_LE(sent, 10 * kSeats);
  EXPECT_EQ(hub.up().size(), kSeats);
  EXPECT_EQ(hub.lost(), 0U);
}

TEST_F(ARelayWithManySeats, WakesALinkAsSoonAsEitherEndNeedsIt) {
  hub.want(now, Peer{1});
  spokes[2].want(now, kHub);
  relay_for(20ms);
  for (const Peer peer : {Peer{1}, Peer{2}}) {
    EXPECT_TRUE(hub.view(peer).up && spokes[index(peer)].view(kHub).up);
    EXPECT_FALSE(hub.view(peer).dozes() || spokes[index(peer)].view(kHub).dozes());
  }
  EXPECT_TRUE(hub.view(Peer{3}).dozes());
}

TEST_F(ARelayWithManySeats, MissesADeadSeatWithinFiveSeconds) {
  dead = 1;
  relay_for(5s);
  EXPECT_FALSE(hub.view(Peer{0}).up);
  EXPECT_EQ(hub.up().size(), kSeats - 1);
}

TEST_F(AHub, KeepsNoLinkJustBecauseItAdvertisesOnIt) {
  run_for(6s, [&] {
    spokes[0].want(now, kHub);
    for (const Peer peer : hub.up()) {
      if (Datagram out; hub.seal(now, peer, Bytes(20), out)) deliver(out, spokes[index(peer)]);
    }
  });
  EXPECT_EQ(hub.up().size(), 1U);
}

}  // namespace
}  // namespace tidemesh::test
