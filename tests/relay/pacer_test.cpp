#include "relay/pacer.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tidemesh
