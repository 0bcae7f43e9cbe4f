#include "relay/load_meter.h"

#include <utility>

#include "rate/smoothing.h"

namespace tidemesh {
namespace {

// Slow enough that relays' weights, which follow it, do not swing.
constexpr Duration kDemandMemory = 800ms;
// Together with the 400 ms that cameras' rates take to get here, the same age as the demand.
constexpr Duration kCarriedMemory = 400ms;
constexpr Duration kWaitMemory = 200ms;
// An overload sets off parity and repair that pass within seconds once rates are cut.
constexpr Duration kUsualProtectionMemory = 12s;
// Parity is rationed on busy relays. It should give way before any camera does.
constexpr double kProtectionKept = 0.6;

}  // namespace

void LoadMeter::on_queued(const Queued& parcel) {
  tally_.protection += parcel.protects ? parcel.bytes : 0;
  tally_.walled += parcel.walled ? parcel.bytes : 0;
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
  follow(protection_, tally.protection);
  follow(usual_protection_, tally.protection, kUsualProtectionMemory);
  follow(walled_, tally.walled);
  const uint64_t control_bytes = counters.sent_mesh_bytes + counters.sent_routing_bytes;
  follow(control_, control_bytes - std::exchange(control_bytes_, control_bytes));
  carried_.fade(weight_of(elapsed, kCarriedMemory));

  // The backlog, not the wait of those that were sent: that would hide the parcels that never get a turn.
  const Duration wait = tally.parcels > 0 ? tally.backlog / tally.parcels : Duration{};
  wait_ += from_ms(to_ms(wait - wait_) * weight_of(elapsed, kWaitMemory));
}

Offer LoadMeter::offer(Rate capacity) const {
  const auto share = [&](Rate rate) { return static_cast<float>(rate / capacity); };
  return {.capacity = capacity,
          .utilisation = share(demand_),
          .queue = wait_,
          .lasting = share(std::max(demand_ - protection_, Rate{}) + usual_protection_ * kProtectionKept),
          .walled = share(walled_),
          .carried = carried_.rate()};
}

}  // namespace tidemesh
