// One link of a flow: from records to bundles and back, through loss and reordering.

#include <gtest/gtest.h>

#include <set>

#include "flow/inflow.h"
#include "flow/outflow.h"
#include "flow/packer.h"
#include "mesh/mesh.h"

namespace tidemesh::flow {
namespace {

constexpr Duration kDeadline = 150ms;
constexpr Duration kRoundTrip = 24ms;
constexpr Peer kViewer{1};

// Its length, and then bytes that no other has.
Bytes record_of(uint32_t name, size_t size) {
  Bytes record;
  Writer out{record};
  out.u16(static_cast<uint16_t>(size));
  out.u32(name);
  for (Random random{name}; record.size() < size;) out.u8(static_cast<uint8_t>(random()));
  return record;
}

struct Link : testing::Test {
  Link() {
    outflow.set_children(
        {{.peer = kViewer, .path = kRoundTrip / 2, .round_trip = kRoundTrip, .loss = 0.02f}});
  }

  // Returns the datagrams that this makes.
  std::vector<Outflow::Send> send(size_t size, Duration time_left = 100ms) {
    std::vector<Outflow::Send> sends;
    for (const Held* held : packer.add(record_of(sent++, size), now + time_left, kNever))
      outflow.send(now, *held, 0, sends);
    return sends;
  }
  std::vector<Outflow::Send> send_bundles(size_t count, Duration time_left = 100ms) {
    std::vector<Outflow::Send> sends;
    while (sends.size() < count) std::ranges::move(send(900, time_left), std::back_inserter(sends));
    if (const Held* rest = packer.close()) outflow.send(now, *rest, 0, sends);
    return sends;
  }
  std::vector<Outflow::Send> combinations_after(Duration wait) {
    std::vector<Outflow::Send> sends;
    outflow.handle_timeout(now += wait, sends);
    return sends;
  }

  void deliver(const Outflow::Send& send) {
    ASSERT_LE(send.record->size(), kWidePayloadBytes);
    Reader in{*send.record};
    const Record record = read(in).value();
    const auto* bundle = std::get_if<Bundle>(&record);
    for (const Held* held :
         bundle ? inflow.add(now, now, *bundle) : inflow.add(now, std::get<Combination>(record))) {
      for (const Inflow::Run& run : inflow.open(*held)) take(run.records);
    }
  }
  void take(ByteView records) {
    for (Reader in{records}; !in.empty();) {
      Reader header{in.rest()};
      const size_t size = header.u16();
      const uint32_t name = header.u32();
      ASSERT_TRUE(std::ranges::equal(in.bytes(size), record_of(name, size)));
      ASSERT_TRUE(got.insert(name).second) << name << " came twice";
    }
  }
  // Asks for what is due, and delivers the answers. Returns how many.
  size_t repair_after(Duration wait) {
    std::vector<Outflow::Send> answers;
    const Nack nack = inflow.gaps().poll(now += wait, kRoundTrip);
    for (const Number number : nack.numbers) outflow.handle_nack(now, kViewer, number, 0, answers);
    for (const Outflow::Send& answer : answers) deliver(answer);
    return answers.size();
  }

  Instant now{1s};
  Packer packer;
  Outflow outflow{packer.window(), RunTag{}, kDeadline};
  Inflow inflow{kDeadline};
  uint32_t sent = 0;
  std::set<uint32_t> got;
};

TEST_F(Link, PacksRecordsOfAnySizeIntoFullDatagrams) {
  Random random{1};
  size_t bytes = 0, datagrams = 0;
  while (sent < 1000) {
    const size_t size = 100 + random.below(1060);
    bytes += size;
    for (const Outflow::Send& each : send(size)) {
      deliver(each);
      ++datagrams;
    }
  }
  EXPECT_GE(got.size(), 995);
  EXPECT_GT(bytes / datagrams, 1160);
}

TEST_F(Link, AsksForALostBundleOnceTheNextHasOutlastedReordering) {
  const auto sends = send_bundles(4);
  for (size_t at = 0; at < sends.size(); ++at) {
    if (at != 1) deliver(sends[at]);
  }
  EXPECT_LT(got.size(), sent);
  EXPECT_EQ(repair_after(1ms), 0);
  EXPECT_EQ(repair_after(2ms), 1);
  EXPECT_EQ(got.size(), sent);
  EXPECT_TRUE(inflow.gaps().empty());
}

TEST_F(Link, AsksForNothingThatWasOnlyOvertaken) {
  auto sends = send_bundles(4);
  std::swap(sends[1], sends[2]);
  for (const Outflow::Send& each : sends) deliver(each);
  EXPECT_EQ(repair_after(10ms), 0);
  EXPECT_EQ(got.size(), sent);
}

TEST_F(Link, SendsNothingAgainThatCouldNotArriveInTime) {
  const auto sends = send_bundles(3, 20ms);
  deliver(sends[0]);
  deliver(sends[2]);
  EXPECT_EQ(repair_after(10ms), 0);
}

TEST_F(Link, SendsNoCombinationWhileThereIsTimeToAsk) {
  send_bundles(8);
  EXPECT_TRUE(combinations_after(20ms).empty());
}

TEST_F(Link, MakesUpForAnyOneBundleWithOneCombinationWhenAskingWouldComeLate) {
  for (size_t lost = 1; lost < 5; ++lost) {
    const auto sends = send_bundles(4, 35ms);
    for (size_t at = 0; at < sends.size(); ++at) {
      if (at != lost) deliver(sends[at]);
    }
    const auto combinations = combinations_after(10ms);
    ASSERT_EQ(combinations.size(), 1);
    deliver(combinations[0]);
    EXPECT_EQ(got.size(), sent) << "bundle " << lost;
  }
}

TEST_F(Link, SolvesTwoOverlappingCombinationsForTwoLosses) {
  const auto first = send_bundles(5, 38ms);
  for (const size_t at : {0, 2, 4, 5}) deliver(first.at(at));
  deliver(combinations_after(9ms).at(0));
  EXPECT_LT(got.size(), sent);
  for (const Outflow::Send& each : send_bundles(2, 35ms)) deliver(each);
  deliver(combinations_after(9ms).at(0));
  EXPECT_EQ(got.size(), sent);
}

TEST_F(Link, BringsEveryRecordOnceThroughLossRepeatsAndTheWrapOfItsNumbers) {
  Random random{2};
  for (const Outflow::Send& each : send_bundles(1)) deliver(each);
  while (sent < 100'000) {
    for (const Outflow::Send& each : send(100 + random.below(1060))) {
      if (!random.chance(0.05)) deliver(each);
      if (random.chance(0.01)) deliver(each);
    }
    repair_after(1ms);
  }
  EXPECT_GE(got.size(), sent - 10);
}

TEST(Gaps, LeaveToTheRelayWhatItSaysItLacksUntilItNoLongerDoes) {
  const Instant start{1s};
  Gaps gaps{kDeadline};
  gaps.open(start, 7, 7);
  EXPECT_EQ(gaps.before(9), 0b10);
  gaps.hear(start, 9, 0b10);
  EXPECT_TRUE(gaps.poll(start + 30ms, kRoundTrip).numbers.empty());
  gaps.hear(start + 30ms, 20, 0);
  EXPECT_EQ(gaps.poll(start + 33ms, kRoundTrip).numbers.size(), 1);
}

TEST(Gaps, AreGivenUpAtTheDeadline) {
  const Instant start{1s};
  Gaps gaps{kDeadline};
  gaps.open(start, 7, 7);
  size_t asks = 0;
  while (!gaps.empty()) {
    ASSERT_LE(gaps.next_wake(), start + kDeadline);
    asks += gaps.poll(gaps.next_wake(), kRoundTrip).numbers.size();
  }
  EXPECT_EQ(asks, 3);
}

}  // namespace
}  // namespace tidemesh::flow
