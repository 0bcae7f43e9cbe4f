#include "relay/load_meter.h"

#include <utility>

#include "base/smoothing.h"
#include "control/price.h"
#include "wire/session.h"

namespace tidemesh {
namespace {

// Slow enough that relays' weights, which follow it, do not swing.
constexpr Duration kDemandMemory = 800ms;
// Prices follow this, and sources smooth those again.
constexpr Duration kQuickMemory = 500ms;
// Together with the 300 ms that cameras' rates take to get here, the same age as the needed load.
constexpr Duration kCarriedMemory = 100ms;
constexpr Duration kWaitMemory = 200ms;
// Parity and repair give way to the price, so what is left of them at the goal is needed too. More than this
// share of the rest was set off by an overload, and will pass with it.
constexpr double kMostRedundancy = 0.35;

}  // namespace

void LoadMeter::on_queued(const Queued& parcel) {
  const size_t bytes = parcel.bytes + kPacketOverheadBytes;
  (parcel.purpose == Parcel::Purpose::needed ? tally_.needed : tally_.redundant) += bytes;
  tally_.confined += parcel.confined && parcel.purpose == Parcel::Purpose::needed ? bytes : 0;
  tally_.backlog += parcel.backlog;
  ++tally_.parcels;
}

void LoadMeter::update(Instant now, const Counters& counters) {
  const Duration elapsed = now - std::exchange(measured_at_, now);
  if (elapsed <= Duration{}) return;
  const Tally tally = std::exchange(tally_, {});
  const auto follow = [&](Rate& average, uint64_t bytes, Duration memory = kDemandMemory) {
    average =
        average + (Rate::of(static_cast<double>(bytes), elapsed) - average) * weight_of(elapsed, memory);
  };
  follow(upload_, tally.sent);
  follow(demand_, tally.sent + tally.dropped);
  const uint64_t control_bytes = counters.sent_mesh_bytes + counters.sent_routing_bytes;
  const uint64_t new_control_bytes = control_bytes - std::exchange(control_bytes_, control_bytes);
  follow(control_, new_control_bytes);
  // As it is queued, not as it leaves: a backlog would make it older than the cameras' rates.
  follow(needed_, tally.needed + new_control_bytes, kQuickMemory);
  follow(confined_, tally.confined, kQuickMemory);
  follow(redundant_, tally.redundant, kQuickMemory);
  carried_.fade(weight_of(elapsed, kCarriedMemory));

  // The backlog, not the wait of those that were sent: that would hide the parcels that never get a turn.
  const Duration wait = tally.parcels > 0 ? tally.backlog / tally.parcels : Duration{};
  wait_ += from_ms(to_ms(wait - wait_) * weight_of(elapsed, kWaitMemory));
}

Offer LoadMeter::offer(Rate capacity, Duration stall) const {
  const auto load = [&](Rate rate) {
    return static_cast<float>(load_of(rate, capacity, wait_ + stall, deadline_));
  };
  return {.capacity = capacity,
          .utilisation = static_cast<float>(demand_ / capacity),
          .queue = wait_ + stall,
          .load = load(demand_),
          .needed = load(needed_ + std::min(redundant_, needed_ * kMostRedundancy)),
          .confined = static_cast<float>(confined_ / capacity),
          .carried = carried_.rate()};
}

}  // namespace tidemesh
