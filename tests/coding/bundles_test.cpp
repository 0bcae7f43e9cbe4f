#include <gtest/gtest.h>

#include <map>
#include <set>

#include "coding/bundler.h"
#include "coding/unbundler.h"

namespace tidemesh {
namespace {

constexpr Duration kRtt = 30ms;

Bytes record_of(uint32_t number, size_t size) {
  Bytes record{1};
  Writer{record}.u16(static_cast<uint16_t>(size));
  Writer{record}.u32(number);
  while (record.size() < size) record.push_back(static_cast<uint8_t>(number + record.size()));
  return record;
}

// A line that never sends anything again, and lets messages overtake each other.
struct Line {
  Line(double lost, Duration time_to_spare) : loss(lost), slack(time_to_spare) {
    bundler.note_line(kRtt, {.delivered_bytes = static_cast<size_t>(1e6 * (1 - loss)),
                             .lost_bytes = static_cast<size_t>(1e6 * loss)});
  }

  // Speech, thumbnails and the symbols of larger frames, 500 a second.
  void carry(uint32_t records) {
    constexpr std::array<size_t, 6> kSizes{160, 560, 160, 880, 880, 160};
    for (uint32_t ms = 0; ms < 2 * records + 200; ++ms, now += 1ms) {
      if (ms % 2 == 0 && ms / 2 < records) {
        const Bytes record = record_of(ms / 2, kSizes[random.below(kSizes.size())]);
        offered_bytes += record.size();
        bundler.add(now, record, now + kRtt + slack, false);
      }
      if (now >= bundler.next_wake()) send();
      while (!flying.empty() && flying.begin()->first <= now) take(flying.extract(flying.begin()).mapped());
    }
  }

  void send() {
    while (const std::optional<Bundler::Message> message = bundler.poll(now)) {
      ++(message->bytes[0] == bundle::kPlain ? bundles : mixes);
      sent_bytes += message->bytes.size();
      if (!random.chance(loss)) flying.emplace(now + from_ms(random.between(0, 3)), message->bytes);
    }
  }

  void take(ByteView message) {
    for (const Bytes& records : unbundler.add(message)) {
      for (ByteView rest = records; !rest.empty();) {
        Reader in{rest.subspan(1)};
        const size_t size = in.u16();
        const uint32_t number = in.u32();
        ASSERT_TRUE(std::ranges::equal(rest.first(size), record_of(number, size)));
        if (now <= Instant{} + 2ms * number + slack) in_time.insert(number);
        rest = rest.subspan(size);
      }
    }
  }

  double loss;
  Duration slack;
  Instant now;
  Random random{1};
  Bundler bundler;
  Unbundler unbundler;
  std::multimap<Instant, Bytes> flying;
  std::set<uint32_t> in_time;
  size_t offered_bytes = 0, sent_bytes = 0, bundles = 0, mixes = 0;
};

// So many that the bundles' numbers come round.
TEST(Bundles, MixesMakeUpForFourLossesInFiveWhereThereIsNoTimeToSendAgain) {
  Line line{0.02, 35ms};
  line.carry(160'000);
  EXPECT_GT(line.bundles, size_t{UINT16_MAX});
  EXPECT_GT(line.in_time.size(), 159'360u);
  EXPECT_LT(line.sent_bytes, line.offered_bytes * 5 / 4);
}

TEST(Bundles, MixesTakeAThirdMoreAtMostHoweverMuchIsLost) {
  Line line{0.3, 8ms};
  line.carry(5000);
  EXPECT_GT(line.mixes, 500u);
  EXPECT_LT(line.sent_bytes, line.offered_bytes * 135 / 100);
}

TEST(Bundles, NothingIsMixedWhereThereIsTimeOrNoLoss) {
  for (Line line : {Line{0.02, 100ms}, Line{0, 20ms}}) {
    line.carry(2000);
    EXPECT_EQ(line.mixes, 0u);
  }
}

TEST(Bundles, NothingIsMixedWhileAQueueStandsOnTheLine) {
  Line line{0.02, 20ms};
  line.bundler.note_line(kRtt, {.least_rtt = kRtt + 20ms});
  line.carry(2000);
  EXPECT_EQ(line.mixes, 0u);
  line.bundler.note_line(kRtt, {.least_rtt = kRtt});
  line.carry(2000);
  EXPECT_GT(line.mixes, 0u);
}

TEST(Bundles, RecordsWaitForEachOtherOnlyIfTheyHaveTheTime) {
  Line easy{0, 100ms}, hurried{0, 3ms};
  easy.carry(2000);
  hurried.carry(2000);
  EXPECT_LT(easy.bundles, 1200u);
  EXPECT_EQ(easy.in_time.size(), 2000u);
  EXPECT_EQ(hurried.in_time.size(), 2000u);
}

TEST(Bundles, TwoMixesMakeUpForTwoLossesInARow) {
  Line line{0.05, 40ms};
  for (uint32_t number = 0; number < 12; ++number)
    line.bundler.add(line.now, record_of(number, 1000 + number), line.now + kRtt + line.slack, false);
  for (int count = 0; const std::optional<Bundler::Message> message = line.bundler.poll(line.now); ++count) {
    if (count >= 2) line.take(message->bytes);
  }
  EXPECT_TRUE(line.in_time.contains(0) && line.in_time.contains(1));
}

}  // namespace
}  // namespace tidemesh
