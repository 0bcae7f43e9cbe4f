#include <gmock/gmock.h>

#include "hosts/merge.h"

namespace tidemesh::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr StreamId kStream{8};

// Peer N is in region N % 3.
Record empty_record() {
  const Scenario scenario = parse_scenario(R"(
    duration_s = 60
    network = { regions = ["a", "b", "c"], rtt_ms = [[2, 9, 9], [9, 2, 9], [9, 9, 2]] }
    group = [{ name = "g", count = 6, up_kbps = 1e4, down_kbps = 1e4 }])")
                                .value();
  return {scenario, draw_cast(scenario).value()};
}

TEST(Layout, RegionsStayWholeAndTheFirstHostIsSpared) {
  const Cast cast = empty_record().cast;
  EXPECT_THAT(lay_out(cast, 2), ElementsAre(1, 0, 1, 1, 0, 1));
  EXPECT_THAT(lay_out(cast, 4), ElementsAre(3, 2, 1, 3, 2, 1));
}

TEST(Layout, RegionsAreSplitRatherThanLeaveAHostIdle) {
  EXPECT_THAT(lay_out(empty_record().cast, 7), ElementsAre(1, 3, 5, 2, 4, 6));
}

TEST(OffsetGauge, ExchangesThatQueuedDoNotMoveTheEstimate) {
  OffsetGauge gauge;
  const auto exchange = [&](Instant asked, Duration out, Duration back) {
    gauge.add(asked, asked + out + 7h, asked + out + 7h + 9ms, asked + out + 9ms + back);
  };
  exchange(Instant{1s}, 30ms, 1ms);
  exchange(Instant{2s}, 1200us, 800us);
  exchange(Instant{3s}, 1ms, 8ms);
  EXPECT_EQ(gauge.best().offset, 7h + 200us);
  EXPECT_EQ(gauge.best().one_way, 1ms);
}

struct Instalments : testing::Test {
  Bytes write() {
    Bytes message;
    Writer out{message};
    writer.write({.deaths = {"one"}}, here, peers, out);
    return message;
  }
  bool read(ByteView message) {
    Reader in{message};
    return read_instalment(in, there, peers).has_value();
  }

  Record here = empty_record();
  Record there = empty_record();
  std::vector<PeerIndex> peers{1, 4};
  InstalmentWriter writer;
};

TEST_F(Instalments, AddUpToTheWholeLogEvenWhereItsEndChanges) {
  PeerLog& log = here.peers[1];
  log.runs = {{1s}};
  log.watches = {{1s, false, {2, 3}}};
  log.offered.add(2s, 100);
  log.played = {{2s, kStream, 0, 11}, {2s, kStream, 1, 12}};
  here.peers[4].played = {{3s, kStream, 1, 12}, {4s, kStream, 1, 99}};  // once right, once wrong
  ASSERT_TRUE(read(write()));

  log.runs = {{1s, 5s}, {6s}};
  log.offered.add(1990ms, 50);
  log.played.push_back({7s, kStream, 2, 13});
  log.sent = {{7s, kStream, std::nullopt, 14, 80, true}};
  ASSERT_TRUE(read(write()));

  for (const PeerIndex peer : peers) {
    const PeerLog &a = here.peers[peer], &b = there.peers[peer];
    EXPECT_TRUE(std::tie(a.runs, a.watches, a.offered, a.played, a.sent) ==
                std::tie(b.runs, b.watches, b.offered, b.played, b.sent));
  }
}

TEST_F(Instalments, OneThatIsCutShortIsRefused) {
  here.peers[4].played = {{3s, kStream, 1, 12}};
  const Bytes message = write();
  for (size_t size = 0; size < message.size(); ++size) EXPECT_FALSE(read(ByteView{message}.first(size)));
}

struct Merging : testing::Test {
  Merging() {
    for (PeerLog& log : record.peers) log.runs = {{1s}};
  }
  void merge() { merge_accounts({{{"a"}, {"b"}, {"c"}}}, {0, 1, 2, 0, 1, 2}, accounts, record); }

  Record record = empty_record();
  std::vector<HostAccount> accounts{3, {.final = true, .trunk = {.sent = {9, 9, 9}, .received = {9, 9, 9}}}};
};

TEST_F(Merging, AHostLagsIfItWasOftenLateAfterTheWarmUp) {
  record.scenario.warmup = 15s;
  for (HostAccount& account : accounts) account.seconds.assign(60, {.datagrams = 1000, .late = 10});
  std::fill_n(accounts[0].seconds.begin(), 22, HostSecond{.datagrams = 1000, .late = 500});
  std::fill_n(accounts[1].seconds.begin() + 30, 8, HostSecond{.datagrams = 1000, .late = 6, .dropped = 5});
  merge();
  EXPECT_THAT(record.on_laggards, ElementsAre(1, 4));
}

TEST_F(Merging, HostsThatChoseDifferentlyAreBelievedAboutTheirOwnPeers) {
  accounts[0].faults = accounts[1].faults = {{FaultKind::pause, {20s, 25s}, {0, 1, 2}}};
  accounts[2].faults = {{FaultKind::pause, {20s, 25s}, {3, 4, 5}}};
  merge();
  EXPECT_THAT(record.faults, ElementsAre(Fault{FaultKind::pause, {20s, 25s}, {0, 1, 5}}));
}

TEST_F(Merging, AHostThatFellSilentWasCutOffBothWays) {
  accounts[0].trunk.silences = {{1, {20s, 26s}}};
  accounts[2].trunk.silences = {{1, {20010ms, 26010ms}}};
  accounts[1].trunk.silences = {{0, {20s, 26s}}, {2, {20s, 26s}}};
  accounts[1].trunk.received[2] = 4;
  merge();
  EXPECT_THAT(record.faults, ElementsAre(Fault{FaultKind::cut, {20s, 26010ms}, {1, 4}, {0, 2, 3, 5}, true},
                                         Fault{FaultKind::cut, {20s, 26s}, {0, 2, 3, 5}, {1, 4}, true}));
  EXPECT_EQ(record.hosts[1].links.lost, 5u);
}

TEST_F(Merging, ALostHostCrashedWhereItsRecordEndsAndExcusesOnlyItsOwnLastFrames) {
  constexpr StreamId kSurvivors{20};
  accounts[2] = {.complete_until = 30s};
  accounts[0].trunk.silences = {{2, {30050ms}}};
  record.peers[2].sent = {{29990ms, kStream, 5}};
  record.peers[1].sent = {{29990ms, kSurvivors, 5}};
  const PlayedFrame known{30040ms, kStream, 5}, unrecorded{30070ms, kStream, 6}, invented{31s, kSurvivors, 6};
  record.peers[0].played = {known, unrecorded, invented};
  merge();
  EXPECT_THAT(record.faults, ElementsAre(Fault{FaultKind::crash, {30s}, {2, 5}}));
  EXPECT_THAT(record.peers[5].runs, ElementsAre(Span{1s, 30s}));
  EXPECT_THAT(record.peers[0].played, ElementsAre(known, invented));
  EXPECT_THAT(record.remarks, Contains(HasSubstr("c was lost at 30.00 s")));
}

}  // namespace
}  // namespace tidemesh::lab
