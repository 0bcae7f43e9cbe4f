#include "governor/local_health.h"

#include <cmath>
#include <utility>

#include "base/ramp.h"
#include "base/smoothing.h"

namespace tidemesh {
namespace {

// The wait that is borne while it does no harm, once it does, and before tiles go for a wait that does
// little.
struct Targets {
  double harmless_ms;
  double harmful_ms;
  double for_tiles_ms;
  double most_heed_of_misses;  // from 0 to 1: how far they bring that down to the one for harm
};
// On a full machine Linux keeps light nodes within 1.5 ms, and leaves the whole backlog to the gateways. With
// 0.8 ms in the middle, real nodes played 98.0 to 99.1% of their speech, and with this 98.9 to 99.9%.
constexpr Targets kForCore{3, 0.5, 12, 1};
// Where two in three hosts stall and drain slowly, 84% of speech plays with no target, and 97% with this.
// This mean outlasts a shock. With misses heeded in full, rates came back 1.5 s later.
constexpr Targets kInNetwork{25, 5, 24, 0.45};
// Shares of frames that are missed. Harm begins above what the lack of spares itself costs.
constexpr double kHarmFrom = 0.03;
constexpr double kHarmAt = 0.08;
constexpr double kUsualMissed = 0.005;
constexpr double kTilesPayFrom = 0.04;
constexpr double kTilesPayAt = 0.15;
constexpr double kSevereFrom = 0.05;
constexpr double kSevereAt = 0.25;
constexpr double kSeverityOfBacklog = 0.5;
// Shedding hides the harm, so where all shed this much it is taken for granted.
constexpr double kHarmProvedAt = 0.8;
// Datagrams a second. These take a hundredth of a core, so something else is what fills the machine.
constexpr double kTooFewToShed = 250;
constexpr double kCamerasSpentFrom = 0.6;
constexpr double kCamerasSlowInUpdate = 0.04;  // their steps take that long to show
constexpr double kCrowdedFromMs = 0.15;
constexpr double kCrowdedAtMs = 0.4;

// A strain that rests on the top of the cameras' rung costs no tile.
constexpr double kFirstTileGoesAt = Strain::kTilesFrom + 0.15;
// With batches of 10 ms and not 5, 120 real nodes on a third of what they need played 99% of speech, not 88%.
constexpr double kLongestBatchFrom = 1.4;
constexpr Duration kStaleAfter = 15ms;
// All send as much as all receive, so this is what evens out the datagrams among machines that are alike.
constexpr double kMostSentPerReceived = 3;
constexpr Rate kLeastCapacity = Rate::from_kbps(5000);  // for its own camera
constexpr Duration kReceivedMemory = 1s;

constexpr Duration kGivesUpAfter = 10s;
constexpr Duration kGivesUpUnharmedAfter = 3s;
constexpr Duration kIncurableFadesIn = 100s;
// So that what stays reads as plain room.
constexpr double kRoomOverIncurable = 5;
constexpr Duration kLongestUpdate = 300ms;

}  // namespace

void LocalHealth::on_datagram(Instant now, Duration waited, size_t bytes) {
  bytes_ += bytes;
  ++datagrams_;
  waits_.on_datagram(now, waited);
}

void LocalHealth::set_cameras_slowed(double share) {
  cameras_slowed_ = std::min(share, cameras_slowed_ + kCamerasSlowInUpdate);
}

void LocalHealth::update(Instant now, double missed, double usual_strain) {
  const Duration elapsed = now - std::max(std::exchange(updated_at_, now), now - kLongestUpdate);
  if (elapsed <= Duration{}) return;
  waits_.update(elapsed);
  const Rate latest = Rate::of(static_cast<double>(std::exchange(bytes_, 0)), elapsed);
  received_ = received_ + (latest - received_) * weight_of(elapsed, kReceivedMemory);
  datagrams_per_second_ = std::lerp(datagrams_per_second_, std::exchange(datagrams_, 0) / to_seconds(elapsed),
                                    weight_of(elapsed, kReceivedMemory));
  const double all = shortage(missed, usual_strain);
  learn_what_stays(now, elapsed, all, missed);
  strain_.update(
      now, elapsed,
      {.shortage = all / std::max(1.0, kRoomOverIncurable * incurable_),
       .severity = std::max(ramp(missed, kSevereFrom, kSevereAt), has_backlog() ? kSeverityOfBacklog : 0),
       .usual = usual_strain,
       .crowded = ramp(to_ms(waits_.for_core()), kCrowdedFromMs, kCrowdedAtMs)});
}

// No wait counts for a node that misses nothing, or has next to nothing to shed.
// A tile that is shed misses all of its frames. So it goes only for one who misses many, or once the cameras
// have nothing left to give.
double LocalHealth::shortage(double missed, double usual_strain) const {
  const double proved =
      (strain_.has_relapsed(updated_at_) ? 1 : ramp(strain(), 0, kHarmProvedAt)) * thrift_at(usual_strain);
  const double harm = std::max(ramp(missed, kHarmFrom, kHarmAt), proved);
  const double worth = std::max(ramp(missed, kUsualMissed, 3 * kUsualMissed), proved) *
                       ramp(datagrams_per_second_, kTooFewToShed, 2 * kTooFewToShed);
  const auto over = [&](Duration wait, const Targets& targets) {
    const double tiles_pay = std::max(targets.most_heed_of_misses * ramp(missed, kTilesPayFrom, kTilesPayAt),
                                      ramp(cameras_slowed_, kCamerasSpentFrom, 1));
    const double reluctance = strain() > Strain::kTilesFrom ? 1 - tiles_pay : 0;
    return to_ms(wait) / std::lerp(targets.harmless_ms, targets.harmful_ms, harm) /
           std::pow(targets.for_tiles_ms / targets.harmful_ms, reluctance);
  };
  return worth * std::max(over(waits_.for_core(), kForCore), over(waits_.in_network(), kInNetwork));
}

// Shedding is a remedy too, and is given up where it does not help.
void LocalHealth::learn_what_stays(Instant now, Duration elapsed, double shortage, double missed) {
  all_shed_since_ = strain() == Strain::kMost ? std::min(all_shed_since_, now) : kNever;
  const bool gives_up = now - (missed < kHarmFrom ? kGivesUpUnharmedAfter : kGivesUpAfter) > all_shed_since_;
  incurable_ = gives_up ? shortage : incurable_ * (1 - weight_of(elapsed, kIncurableFadesIn));
  if (shortage < 1 / kRoomOverIncurable) incurable_ = 0;
}

double LocalHealth::thrift_at(double strain) { return ramp(strain, 0, Strain::kCamerasFrom); }

Rate LocalHealth::capacity_within(Rate line) const {
  const Rate most = std::max(received_ * kMostSentPerReceived, kLeastCapacity);
  return line > most ? line * std::pow(most / line, thrift()) : line;
}

int LocalHealth::batches_between_turns() const {
  return strain() > kLongestBatchFrom ? 4 : strain() > Strain::kCamerasFrom ? 2 : 1;
}

double LocalHealth::share_of_pictures() const {
  return std::exp(-std::max(strain() - kFirstTileGoesAt, 0.0));
}

bool LocalHealth::is_backlog(Duration waited) const { return has_backlog() && waited > kStaleAfter; }

}  // namespace tidemesh
