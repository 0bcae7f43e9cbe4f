#include "estimate/cpu_limit.h"

#include <algorithm>
#include <utility>

#include "base/algorithms.h"
#include "base/ramp.h"

namespace tidemesh {
namespace {

// A healthy daemon's datagrams wait 1 or 2 ms. With 5 here, hosts that could just keep up had their rates
// cut, and played 97.5% of frames where they had played 99.9%.
constexpr double kBearableMs = 9;
constexpr double kStallingMs = 13;
// Well before that it gives up what it can do without.
constexpr double kPressedFromMs = 1.8;
constexpr double kPressedToMs = 5.4;
constexpr double kPressureFades = 0.01;  // in one update
// Short of this, parity saves more frames than its datagrams cost.
constexpr double kSwampedMs = 7;
constexpr double kLongestMs = 20;
constexpr double kBlend = 0.15;
// What an overrun counts as. With 11, a machine that was a tenth short played 90 to 95% of frames, not 94 to
// 96%.
constexpr double kOverrunMs = 14;
// Of the ceiling in one update, at the longest wait and at none. With a rise of 5% the meeting's rates swung.
constexpr double kMostFall = 0.04;
constexpr double kMostRise = 0.015;
// Relays are meant to run at about this share of their capacity, so a late one reads as just full.
constexpr double kUsualUtilisation = 0.75;
// It gets there in steps of this share, or a bad moment before the load has come would leave it at the floor.
constexpr double kLongestStep = 0.08;
// Sending this much takes a tenth of a node's time. One that is still late would gain nothing by less.
constexpr Rate kLeastCeiling = Rate::from_kbps(5000);
// Any lower and gateways read as swamped. Where all were, their viewers moved 50 times a second, for good.
constexpr double kLeastShare = 1.0 / 3;

// With this, a pause is not taken for a shortage.
constexpr Duration kLatestCounted = 10ms;
constexpr double kWaitBlend = 0.3;
// Upload is cheap once cameras have slowed down, and parity would take up the time that they had freed.
constexpr double kLeastSharedPressure = 0.3;
constexpr double kSharedPressureFades = 0.05;
// Until a return to full rate has proved itself. Otherwise its failure cost parity for 10 s.
constexpr int kSharedLasts = 50;

}  // namespace

void CpuLimit::on_turn(Duration late) {
  turns_late_ += std::min(late, kLatestCounted);
  ++turns_;
}

void CpuLimit::on_datagram(Duration waited) {
  waited_ += waited;
  ++datagrams_;
}

void CpuLimit::update(Rate upload, Rate uplink) {
  std::shift_right(means_ms_.begin(), means_ms_.end(), 1);
  means_ms_.front() = to_ms(std::exchange(waited_, {})) / std::max(std::exchange(datagrams_, 0), 1);
  const double mean_ms = median(means_ms_);
  stall_ = from_ms(mean_ms * ramp(mean_ms, kBearableMs, kStallingMs));
  measure_wait(mean_ms);
  shared_for_ = std::max(shared_for_ - 1, 0);
  const bool shared = shared_for_ > 0;
  if (!shared) shared_lateness_ = 0;
  // Where all are short, nobody could take over its streams.
  if (shared) stall_ = {};
  const double least_ms = std::exchange(overrun_, false) && !shared ? kOverrunMs : 0;
  late_ms_ += (std::clamp(mean_ms, least_ms, kLongestMs) - late_ms_) * kBlend;

  const double pressed = ramp(late_ms_, kPressedFromMs, kPressedToMs);
  pressure_ = shared ? std::max({shared_lateness_, kLeastSharedPressure, pressure_ - kSharedPressureFades})
                     : std::max(pressed, pressure_ - kPressureFades);

  if (shared) {
    ceiling_.reset();
  } else if (late_ms_ > kBearableMs) {
    const Rate before = ceiling_.value_or(uplink);
    const Rate present = std::clamp(upload * (1 / kUsualUtilisation), before * (1 - kLongestStep), before);
    const double fall = kMostFall * (late_ms_ - kBearableMs) / (kLongestMs - kBearableMs);
    ceiling_ = std::max({present * (1 - fall), kLeastCeiling, uplink * kLeastShare});
  } else if (ceiling_) {
    ceiling_ = *ceiling_ * (1 + kMostRise * (1 - late_ms_ / kBearableMs));
  }
  if (ceiling_ >= uplink) ceiling_.reset();
}

// A datagram's wait holds half a batch, and so tells little until it is long, or the node keeps no beat.
void CpuLimit::measure_wait(double in_socket_ms) {
  const int turns = std::exchange(turns_, 0);
  const double late_ms = turns > 0 ? to_ms(std::exchange(turns_late_, {})) / turns : in_socket_ms;
  wait_ms_ += (std::min(std::max(late_ms, to_ms(stall_)), to_ms(kLatestCounted)) - wait_ms_) * kWaitBlend;
}

void CpuLimit::on_shared_shortage(double lateness) {
  shared_for_ = kSharedLasts;
  shared_lateness_ = lateness;
}

bool CpuLimit::swamped() const { return late_ms_ > kSwampedMs; }

}  // namespace tidemesh
