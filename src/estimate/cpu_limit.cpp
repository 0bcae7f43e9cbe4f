#include "estimate/cpu_limit.h"

#include <algorithm>
#include <cmath>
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
// After one it stays swamped for some updates. Otherwise parity came straight back and filled the machine
// again, every 9 s: 92 to 94% played, against 97% in three runs of four with this.
constexpr double kWaryMs = 7.5;
constexpr int kWaryPerOverrun = 10;
constexpr int kMostWary = 100;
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

// Real nodes at 79% of their cores read 0.8, and played 99.95% of frames. Their waits hardly tell: 2.4 ms
// there, and 5 ms where a quarter of the frames were missed.
constexpr double kCrowdingWhenFull = 0.2;
constexpr double kLoadOnceCrowded = 0.4;
constexpr double kMostLoad = 2;
constexpr double kLoadBlend = 0.3;
// Parity gives way at once, for the second that rates take to fall. With none at all, 95% was played.
constexpr double kNoParityAtLoad = 1.5;
constexpr double kSharedPressureFades = 0.05;

}  // namespace

void CpuLimit::on_datagram(Duration waited) {
  waited_ += waited;
  ++datagrams_;
}

void CpuLimit::update(Rate upload, Rate uplink) {
  std::shift_right(means_ms_.begin(), means_ms_.end(), 1);
  means_ms_.front() = to_ms(std::exchange(waited_, {})) / std::max(std::exchange(datagrams_, 0), 1);
  const double mean_ms = median(means_ms_);
  stall_ = from_ms(mean_ms * ramp(mean_ms, kBearableMs, kStallingMs));
  measure_load(mean_ms);
  // Where all are short, rates fall until parity fits again, so there is no need to keep it away.
  if (shared_) {
    overrun_ = false;
    wary_for_ = 0;
  }
  const double least_ms = overrun_ ? kOverrunMs : wary_for_ > 0 ? kWaryMs : 0;
  wary_for_ = std::clamp(wary_for_ + (std::exchange(overrun_, false) ? kWaryPerOverrun : -1), 0, kMostWary);
  late_ms_ += (std::clamp(mean_ms, least_ms, kLongestMs) - late_ms_) * kBlend;

  const double pressed = ramp(late_ms_, kPressedFromMs, kPressedToMs);
  pressure_ = shared_ ? std::max(ramp(load_, 1, kNoParityAtLoad), pressure_ - kSharedPressureFades)
                      : std::max(pressed, pressure_ - kPressureFades);

  if (shared_) {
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

void CpuLimit::measure_load(double wait_ms) {
  const double crowding = std::exchange(crowding_, 0);
  const double of_machine = crowding > 0 ? std::lerp(kLoadOnceCrowded, 1.0, crowding / kCrowdingWhenFull) : 0;
  load_ += (std::min(std::max(of_machine, wait_ms / kBearableMs), kMostLoad) - load_) * kLoadBlend;
}

bool CpuLimit::swamped() const { return late_ms_ > kSwampedMs; }

}  // namespace tidemesh
