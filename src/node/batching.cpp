#include "node/batching.h"

#include <algorithm>
#include <utility>

#include "rate/smoothing.h"

namespace tidemesh {
namespace {

constexpr Duration kWindow = 100ms;
// Batching begins where it at least halves the wake-ups.
constexpr int kWakesPerBatch = 2;
constexpr double kBusySendsPerSecond = 4000;
constexpr Duration kSendMemory = 1s;

}  // namespace

void Batching::on_turn(Instant now, size_t received, size_t sent) {
  wakes_ += std::max<size_t>(received, 1);
  sent_ += sent;
  const Duration elapsed = now - since_;
  if (elapsed < kWindow) return;
  since_ = now;

  const double per_second = static_cast<double>(std::exchange(sent_, 0)) / to_seconds(elapsed);
  sent_per_second_ += (per_second - sent_per_second_) * weight_of(elapsed, kSendMemory);
  const bool loaded = longest_ * static_cast<int64_t>(std::exchange(wakes_, 0)) > elapsed * kWakesPerBatch;
  wait_ = !loaded ? Duration{} : sent_per_second_ > kBusySendsPerSecond ? longest_ / 2 : longest_;
}

}  // namespace tidemesh
