#include "estimate/probe_debt.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

constexpr Rate kLimit = Rate::from_kbps(8000);

// Sends so much each millisecond while there is room, and logs when it truly leaves.
struct Sender {
  void run(Duration time, size_t bytes) {
    for (const Instant end = now + time; now < end; now += 1ms) {
      if (debt.room_at(now) > now) {
        waited += 1ms;
      } else {
        send(bytes);
      }
    }
  }
  void send(size_t bytes, Duration late = {}) {
    debt.on_sent(now, bytes);
    debt.left_late(late);
    now += late;
    left.add(now, bytes);
    busiest = std::max(busiest, left.rate(now - 1s, now));
  }

  ProbeDebt debt;
  ByteLog left;
  Instant now{};
  Duration waited{};
  Rate busiest;
};

TEST(ProbeDebt, ALightLoadNeverWaitsForALongProbe) {
  Sender sender;
  sender.run(2s, 300);
  sender.debt.on_probe(sender.now, kLimit);
  sender.send(400'000);
  sender.run(2s, 300);
  EXPECT_EQ(sender.waited, 0ms);
}

TEST(ProbeDebt, NoSecondThatHoldsAProbeHoldsTooMuchEvenIfItLeftLate) {
  for (const Duration late : {0ms, 100ms, 1500ms, 5000ms}) {
    Sender sender;
    sender.run(2s, 300);
    sender.debt.on_probe(sender.now, kLimit);
    sender.send(400'000, late);
    sender.run(3s, 970);
    EXPECT_LE(sender.busiest, kLimit);
    EXPECT_LT(sender.waited, 600ms);
  }
}

TEST(ProbeDebt, NorIfALongerStallCameJustBeforeIt) {
  Sender sender;
  sender.run(2s, 300);
  sender.send(300, 200ms);
  sender.run(700ms, 300);
  sender.debt.on_probe(sender.now, kLimit);
  sender.send(400'000, 150ms);
  sender.run(3s, 970);
  EXPECT_LE(sender.busiest, kLimit);
}

TEST(ProbeDebt, NorIfTheNodeRestartsWithinIt) {
  for (const Duration lives_on : {0ms, 300ms, 580ms, 900ms, 1100ms}) {
    Sender sender;
    sender.run(2s, 300);
    sender.debt.on_probe(sender.now, kLimit);
    sender.debt.charge(sender.now, 400'000, kLimit);
    sender.send(400'000);
    sender.run(lives_on, 970);
    const Duration wait = std::exchange(sender.debt, {}).owed().wait(sender.now);
    EXPECT_LE(wait, lives_on > 1s ? 0ms : 410ms);
    sender.now += wait;
    sender.run(2s, 970);
    EXPECT_LE(sender.busiest, kLimit) << to_ms(lives_on);
  }
}

TEST(ProbeDebt, NobodyWaitsForAShortProbeOrForOneFromAnEarlierBoot) {
  ProbeDebt debt;
  debt.charge(Instant{1h}, 4000, kLimit);
  EXPECT_EQ(debt.owed().wait(Instant{1h}), 0s);
  debt.charge(Instant{1h}, 400'000, kLimit);
  EXPECT_EQ(debt.owed().wait(Instant{20s}), 0s);
}

}  // namespace
}  // namespace tidemesh
