// Which frames are scored and which pairs are eligible, against answers worked out by hand or by brute force.

#include <gmock/gmock.h>

#include "judge/epoch.h"
#include "judge/evidence.h"
#include "judge/flawless_call.h"

namespace tidemesh::lab {
namespace {

using testing::ElementsAre;

constexpr Duration kDeadline = 150ms;
constexpr PeerIndex kReceiver = 5;
constexpr RegionIndex kFar = 2;

class APair : public testing::Test, public FlawlessCall {
 protected:
  PeerIndex source() const { return record.cast.cameras[0].peer; }
  PeerSpec& receiver() { return record.cast.peers[kReceiver]; }
  Standing first() { return Evidence{record, 1}.standings.of(0, kReceiver).at(0); }
  Spans scored() { return Evidence{record, 1}.standings.scored(0, kReceiver, Track::video); }

  std::vector<PeerIndex> all_but(PeerIndex left_out) const {
    std::vector<PeerIndex> peers;
    for (PeerIndex peer = 0; peer < record.peers.size(); ++peer) {
      if (peer != left_out) peers.push_back(peer);
    }
    return peers;
  }
};

TEST_F(APair, TheFloorIsThePathAndTheLargestFrameOnBothLinks) {
  EXPECT_EQ(first().shortest, 2ms + 20ms + 5ms);
  EXPECT_NEAR(to_ms(first().floor), 27 + 1 + 1, 0.01);
  EXPECT_TRUE(first().eligible);
}

TEST_F(APair, ADetourThatBeatsTheDirectRoutePaysItsRelaysLastMileTwice) {
  receiver().region = kFar;
  EXPECT_EQ(first().shortest, 2ms + 20ms + 2 * 5ms + 50ms + 5ms);
  EXPECT_FALSE(first().eligible);  // 87 + 2 + 2 ms of jitter is over 90
  receiver().link.access = 4ms;
  EXPECT_TRUE(first().eligible);
}

TEST_F(APair, ALossyLastMileOrAShortDownlinkIsNotEnough) {
  receiver().link.loss = 0.031;
  EXPECT_FALSE(first().eligible);
  receiver().link.loss = 0.03;
  receiver().link.down = Rate::from_kbps(1.5 * (3 * 400 + 32));
  EXPECT_TRUE(first().eligible);
  receiver().link.down = Rate::from_kbps(1847);
  EXPECT_FALSE(first().eligible);
}

TEST_F(APair, UploadMustBeTwiceWhatFloorRatesNeed) {
  for (PeerSpec& peer : record.cast.peers) peer.link.up = Rate::from_kbps(540);
  EXPECT_TRUE(first().eligible);  // 27 pairs at 100 kbit/s
  for (const PeerIndex peer : {7, 8, 9}) record.cast.peers[peer].nat = Nat::symmetric;
  EXPECT_FALSE(first().eligible);  // 9 of them must be fed by the three open peers
  for (const PeerIndex peer : {7, 8, 9}) record.cast.peers[peer].nat = Nat::cone;
  receiver().link.up = Rate::from_kbps(539);
  EXPECT_FALSE(first().eligible);
}

TEST_F(APair, ScoringStopsADeadlineBeforeAPauseAndResumesTwoSecondsAfter) {
  record.faults.push_back({FaultKind::pause, {20s, 25s}, {kReceiver}});
  EXPECT_THAT(scored(), ElementsAre(Span{10s, 20s - kDeadline}, Span{27s, 50s - kDeadline}));
}

TEST_F(APair, ScoringResumesThreeSecondsAfterARestartAndOneAfterAWatch) {
  record.peers[kReceiver].runs = {{0s, 20s}, {25s}};
  record.peers[kReceiver].watches = {{0s, true}, {30s, false}, {35s, false, {source()}}};
  EXPECT_THAT(scored(), ElementsAre(Span{10s, 20s - kDeadline}, Span{28s, 30s - kDeadline},
                                    Span{36s, 50s - kDeadline}));
}

TEST_F(APair, APeerThatCannotAnswerIsNotScored) {
  record.faults.push_back({FaultKind::cut, {20s, 25s}, {kReceiver}, all_but(kReceiver), true});
  EXPECT_THAT(scored(), ElementsAre(Span{10s, 20s - kDeadline}, Span{27s, 50s - kDeadline}));
}

TEST_F(APair, ACutThatCanBeRoutedAroundExcusesNothing) {
  record.faults.push_back({FaultKind::cut, {20s, 25s}, {kReceiver}, {source()}});
  EXPECT_THAT(scored(), ElementsAre(Span{10s, 50s - kDeadline}));
}

// Floyd and Warshall's, over every peer.
std::vector<std::vector<Duration>> all_shortest_paths(const Record& record) {
  const auto& peers = record.cast.peers;
  std::vector delays(peers.size(), std::vector(peers.size(), kOpenEnded));
  for (PeerIndex a = 0; a < peers.size(); ++a) {
    for (PeerIndex b = 0; b < peers.size(); ++b) {
      const auto lost = [&](const Fault& cut) {
        const auto across = [&](auto x, auto y) {
          return std::ranges::count(cut.who, x) && std::ranges::count(cut.from, y);
        };
        return across(a, b) || (!cut.one_way && across(b, a));
      };
      const auto [milder, harsher] = std::minmax(peers[a].nat, peers[b].nat);
      if ((harsher == Nat::symmetric && milder != Nat::none) || std::ranges::any_of(record.faults, lost))
        continue;
      delays[a][b] = peers[a].link.access + peers[a].link.asymmetry + peers[b].link.access +
                     record.scenario.network.rtt[peers[a].region][peers[b].region] / 2;
    }
  }
  for (size_t via = 0; via < peers.size(); ++via) {
    for (auto& row : delays) {
      for (size_t to = 0; to < peers.size(); ++to) row[to] = std::min(row[to], row[via] + delays[via][to]);
    }
  }
  return delays;
}

TEST_F(APair, PathsAmongSitesAreThoseAmongAllPeers) {
  Random random{1};
  for (int round = 0; round < 500; ++round) {
    record.faults.assign(random.below(4), {.kind = FaultKind::cut, .one_way = random.chance(0.5)});
    for (PeerIndex index = 0; PeerSpec & peer : record.cast.peers) {
      peer.region = static_cast<RegionIndex>(random.below(3));
      peer.nat = static_cast<Nat>(random.below(3));
      peer.link.access = 1ms * random.below(20);
      peer.link.asymmetry = 1ms * random.below(5);
      for (Fault& cut : record.faults) {
        if (random.chance(0.8)) (random.chance(0.4) ? cut.who : cut.from).push_back(index);
      }
      ++index;
    }
    const auto truth = all_shortest_paths(record);
    const auto paths = Epoch{record, Timeline{record}, {20s}}.paths_from(0);
    for (PeerIndex peer = 1; peer < paths.size(); ++peer) {
      const bool joined = truth[0][peer] < kOpenEnded && truth[peer][0] < kOpenEnded;
      ASSERT_EQ(paths[peer] ? paths[peer]->delay : kOpenEnded, joined ? truth[0][peer] : kOpenEnded) << round;
    }
  }
}

TEST_F(APair, TheFloorCountsStallsHiccupsAndTheQueueOfATransfer) {
  const Duration quiet = first().floor;
  receiver().stall = 30ms;
  record.cast.peers[source()].hiccup = 10ms;
  EXPECT_EQ(first().floor, quiet + 40ms);
  receiver().link.bulk_down = 1;
  EXPECT_EQ(first().floor, quiet + 140ms);
  EXPECT_FALSE(first().eligible);
}

TEST_F(APair, ATransferThatRunsTheOtherWayExcusesNothing) {
  const Duration quiet = first().floor;
  receiver().link.bulk_up = 1;
  record.cast.peers[source()].link.bulk_down = 1;
  EXPECT_EQ(first().floor, quiet);
  EXPECT_TRUE(first().eligible);
}

TEST_F(APair, OnlyAnUploadTakesALinesSupplyAway) {
  for (PeerSpec& peer : record.cast.peers) peer.link.up = Rate::from_kbps(540);
  record.cast.peers[9].link.bulk_down = 1;
  EXPECT_TRUE(first().eligible);
  record.cast.peers[9].link.bulk_up = 1;
  EXPECT_FALSE(first().eligible);
}

TEST_F(APair, WhatGuestsWatchExcusesNothingAtAMember) {
  for (const PeerIndex peer : {0, 1, 2}) record.cast.peers[peer].link.up = Rate::from_kbps(540);
  receiver().nat = Nat::symmetric;
  for (const PeerIndex peer : {7, 8, 9}) {
    record.cast.peers[peer].guest = true;
    record.cast.peers[peer].udp_blocked = true;
  }
  EXPECT_TRUE(first().eligible);
  EXPECT_FALSE((Evidence{record, 1}.standings.of(0, 9).at(0).eligible));
}

TEST_F(APair, AGuestIsOwedTheUploadOfMembersBehindConeNats) {
  for (PeerSpec& peer : record.cast.peers) peer.nat = Nat::cone;
  record.cast.peers[3].nat = Nat::none;
  record.cast.peers[3].link.up = Rate::from_kbps(100);
  record.cast.peers[9].guest = true;
  EXPECT_TRUE((Evidence{record, 1}.standings.of(0, 9).at(0).eligible));
  record.cast.peers[9].nat = Nat::symmetric;
  EXPECT_FALSE((Evidence{record, 1}.standings.of(0, 9).at(0).eligible));
}

TEST_F(APair, ASitesLineCountsOnceAsSupplyAndAsNeed) {
  record.cast.sites = {{3, 4, 5, 6, 7, 8, 9}};
  for (PeerSpec& peer : record.cast.peers) peer.link.up = Rate::from_kbps(450);
  for (const PeerIndex peer : record.cast.sites[0]) {
    record.cast.peers[peer].site = 0;
    record.cast.peers[peer].link.down = Rate::from_kbps(1.5 * (3 * 400 + 32));
  }
  EXPECT_TRUE(first().eligible);  // four lines, and nine streams to come down them
  record.cast.peers[3].link.up = Rate::from_kbps(449);
  EXPECT_FALSE(first().eligible);
}

}  // namespace
}  // namespace tidemesh::lab
