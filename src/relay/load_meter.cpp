#include "relay/load_meter.h"

#include <utility>

#include "rate/smoothing.h"
#include "wire/session.h"

namespace tidemesh {
namespace {

// Slow enough that relays' weights, which follow it, do not swing.
constexpr Duration kDemandMemory = 800ms;
// Prices follow this, and sources smooth those again.
constexpr Duration kQuickMemory = 400ms;
// Together with the 300 ms that cameras' rates take to get here, the same age as the needed load.
constexpr Duration kCarriedMemory = 100ms;
constexpr Duration kWaitMemory = 200ms;
// An overload sets off repair that passes within seconds once rates are cut, and is soon forgotten.
constexpr Duration kRepairRisesIn = 40s;
constexpr Duration kRepairFallsIn = 2s;
// Any more only fills the room that there is. Counting it made prices creep down by 9% in 15 s.
constexpr double kLeastParity = 0.04;

}  // namespace

void LoadMeter::on_queued(const Queued& parcel) {
  const size_t bytes = parcel.bytes + kPacketOverheadBytes;
  tally_.needed += parcel.purpose == Parcel::Purpose::needed ? bytes : 0;
  tally_.repair += parcel.purpose == Parcel::Purpose::repair ? bytes : 0;
  tally_.walled += parcel.walled && parcel.purpose == Parcel::Purpose::needed ? bytes : 0;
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
  follow(walled_, tally.walled, kQuickMemory);
  follow(repair_, tally.repair);
  follow(forwarded_, tally.forwarded);
  if (needed_ > Rate{}) {
    const double surprise = std::min(repair_ / needed_, 1.0) - usual_repair_;
    usual_repair_ += surprise * weight_of(elapsed, surprise > 0 ? kRepairRisesIn : kRepairFallsIn);
  }
  carried_.fade(weight_of(elapsed, kCarriedMemory));

  // The backlog, not the wait of those that were sent: that would hide the parcels that never get a turn.
  const Duration wait = tally.parcels > 0 ? tally.backlog / tally.parcels : Duration{};
  wait_ += from_ms(to_ms(wait - wait_) * weight_of(elapsed, kWaitMemory));
}

Offer LoadMeter::offer(Rate capacity) const {
  const double with_overhead = 1 + kLeastParity + usual_repair_;
  const auto share = [&](Rate rate) { return static_cast<float>(rate / capacity); };
  return {.capacity = capacity,
          .utilisation = share(demand_),
          .queue = wait_,
          .lasting = share(needed_ * with_overhead),
          .walled = share(walled_ * with_overhead),
          .carried = carried_.rate()};
}

}  // namespace tidemesh
