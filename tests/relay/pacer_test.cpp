#include "relay/pacer.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace tidemesh {
namespace {

TEST(Pacer, AHostThatWakesPromptlyLeavesNoQueueInTheModem) {
  Pacer pacer;
  pacer.set_limit(Rate::from_kbps(25'000));
  const Instant now{1s};
  double bytes = 0;
  for (; pacer.ready(now); pacer.spend(now, 1420)) bytes += 1420;
  EXPECT_LT(Rate::from_kbps(25'000).time_for(bytes), 2ms);
}

TEST(Pacer, AHostThatWakesLateLosesNoUpload) {
  Pacer pacer;
  pacer.set_limit(Rate::from_kbps(25'000));
  double bytes = 0;
  for (Instant now{}; now < Instant{1s}; now += 8ms) {
    for (; pacer.ready(now); pacer.spend(now, 1420)) bytes += 1420;
  }
  EXPECT_GT(Rate::of(bytes, 1s).kbps(), 24'000);
}

TEST(Pacer, AKeyFrameLeavesAtThePeakAndTheSecondKeepsToTheLimit) {
  Pacer pacer;
  pacer.set_limit(Rate::from_kbps(17'000), Rate::from_kbps(20'000));
  double bytes = 0;
  for (Instant now{}; now < Instant{1s}; now += 500us) {
    for (; pacer.ready(now); pacer.spend(now, 1200)) bytes += 1200;
    if (now == Instant{50ms}) {
      EXPECT_GT(Rate::of(bytes, 50ms).kbps(), 19'000);
    }
  }
  EXPECT_LE(Rate::of(bytes, 1s).kbps(), 17'000);
}

TEST(Pacer, NoSecondHoldsMoreThanTheLimitHoweverTheHostWakes) {
  Random random{3};
  for (const double kbps : {16.0, 300.0, 25'000.0, 1'000'000.0}) {
    Pacer pacer;
    pacer.set_limit(Rate::from_kbps(kbps));
    std::vector<Instant> sent;
    for (Instant now{}; now < Instant{5s}; now += from_ms(random.chance(0.01) ? 300 : random.between(0, 3))) {
      for (; pacer.ready(now); pacer.spend(now, 1420)) sent.push_back(now);
    }
    for (auto first = sent.begin(); first != sent.end(); ++first) {
      const auto packets = static_cast<double>(std::lower_bound(first, sent.end(), *first + 1s) - first);
      ASSERT_LE(Rate::of(packets * 1420, 1s).kbps(), kbps);
    }
  }
}

constexpr size_t kFullPacket = kWideDatagramBytes + 28;

// A backlogged node that now and then waits for a core, and loses it again between stamping its datagrams and
// sending them.
Rate busiest_second(Rate cap, Duration longest_wait, Duration longest_stall) {
  Random random{1};
  const auto up_to = [&](Duration most) { return from_ms(random.unit() * to_ms(most)); };
  Pacer pacer;
  pacer.set_limit(cap);
  std::deque<std::pair<Instant, size_t>> last_second;
  size_t bytes = 0;
  size_t most = 0;
  for (Instant now; now < Instant{120s}; now += 200us) {
    if (!pacer.ready(now)) continue;
    const bool crowded = random.unit() < pacer.pace().time_for(kFullPacket) / 2.0s;
    if (crowded) now += up_to(longest_wait);
    const Duration stall = crowded ? up_to(longest_stall) : 0ms;
    while (pacer.ready(now)) {
      const size_t size = random.below(2) ? kFullPacket : 100 + random.below(kFullPacket - 100);
      pacer.spend(now, size);
      last_second.emplace_back(now + stall, size);
      bytes += size;
    }
    pacer.left_late(stall);
    now += stall;
    for (; last_second.front().first <= now - 1s; last_second.pop_front())
      bytes -= last_second.front().second;
    most = std::max(most, bytes);
  }
  return Rate::of(static_cast<double>(most), 1s);
}

TEST(Pacer, AHostThatStallsWhileSendingStaysWithinItsCapAndStillUsesIt) {
  for (const double kbps : {500, 1'000, 2'200, 5'000, 25'000, 100'000}) {
    for (const Duration wait : {2ms, 20ms}) {
      for (const Duration stall : {5ms, 15ms, 40ms}) {
        const double share = busiest_second(Rate::from_kbps(kbps), wait, stall) / Rate::from_kbps(kbps);
        EXPECT_LE(share, 1) << kbps << " kbit/s, waits to " << to_ms(wait) << ", stalls to " << to_ms(stall);
        EXPECT_GE(share, 0.9) << kbps << " kbit/s";
      }
    }
  }
}

}  // namespace
}  // namespace tidemesh
