#include "relay/load_meter.h"

#include <gtest/gtest.h>

#include "control/target.h"
#include "wire/session.h"

namespace tidemesh {
namespace {

constexpr Rate kCeiling = Rate::from_kbps(400);

// What relays of 20 Mbit/s have to do, as shares of that.
struct Strain {
  double needed = 0;
  double with_repairs = 0;
  Duration queue{};
  Duration deadline = 150ms;
  Duration lasts = 20s;
};

// The lowest target that this brings a camera to, from the time that it starts.
double lowest_target(const Strain& strain) {
  constexpr Rate kCapacity = Rate::from_kbps(20'000);
  constexpr Duration kTick = 100ms;
  const auto bytes = [&](double share) {
    return static_cast<size_t>((kCapacity * share).bytes_in(kTick)) - kPacketOverheadBytes;
  };
  LoadMeter meter{strain.deadline, Instant{}};
  Target target{{Rate::from_kbps(100), kCeiling}, kCeiling, Instant{}};
  Rate lowest = kCeiling;
  for (Instant now{kTick}; now <= Instant{strain.lasts}; now += kTick) {
    meter.on_queued({bytes(strain.needed), Parcel::Purpose::needed, false, strain.queue});
    meter.on_queued(
        {bytes(strain.with_repairs - strain.needed), Parcel::Purpose::repair, false, strain.queue});
    meter.update(now, {});
    const Rate fair = fair_rate(kCeiling, {meter.offer(kCapacity, 0ms).needed, kCeiling});
    target.update(now, {.worst = fair, .typical = fair});
    lowest = std::min(lowest, target.rate());
  }
  return lowest.kbps();
}

TEST(BusyRelays, KeepFullRateOnlyWhileTheDeadlineCanAffordTheirQueues) {
  EXPECT_EQ(lowest_target({.needed = 0.83, .with_repairs = 0.85, .queue = 1ms}), 400);
  EXPECT_EQ(lowest_target({.needed = 0.83, .with_repairs = 0.85, .queue = 14ms, .deadline = 440ms}), 400);
  EXPECT_LT(lowest_target({.needed = 0.83, .with_repairs = 0.85, .queue = 14ms}), 400);
}

TEST(BusyRelays, DISABLED_CutNothingForAShortQueueOrARushOfRepairsAndLittleWhileRoutesForm) {
  EXPECT_EQ(lowest_target({.needed = 0.83, .with_repairs = 0.85, .queue = 7ms}), 400);
  EXPECT_EQ(lowest_target({.needed = 0.7, .with_repairs = 1.2, .queue = 30ms, .lasts = 2s}), 400);
  EXPECT_GT(lowest_target({.needed = 0.8, .with_repairs = 1, .queue = 30ms, .lasts = 3s}), 400 * 0.75 / 0.8);
}

}  // namespace
}  // namespace tidemesh
