#include "network/cubic_flow.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kIdleRoundTrip = 30ms;
// RFC 9438's C, beta and alpha.
constexpr double kScale = 0.4;
constexpr double kBackOff = 0.7;
constexpr double kRenoGrowth = 3 * (1 - kBackOff) / (1 + kBackOff);
constexpr double kLeastWindow = 2;
// Linux's largest receive buffer, 6 MB, ends slow start on a line whose queue would not.
constexpr double kMostWindow = 4000;

}  // namespace

void CubicFlow::step(DropTail& queue, const DropTail::Shape& shape) {
  const Duration now = next_at_;
  if (!in_flight_.empty()) {
    const Sent sent = in_flight_.front();
    in_flight_.pop_front();
    // One round of losses is one signal.
    const bool since_back_off = !backed_off_at_ || sent.at >= *backed_off_at_;
    if (since_back_off) sent.lost ? back_off(now) : grow(now, now - sent.at);
  }
  while (static_cast<double>(in_flight_.size() + 1) <= window_) {
    const bool lost = !queue.pass(now, packet_bytes_, shape);
    in_flight_.push_back({now, std::max(now, queue.busy_until()) + kIdleRoundTrip, lost});
  }
  next_at_ = in_flight_.front().known_at;
}

void CubicFlow::grow(Duration now, Duration round_trip) {
  if (backed_off_at_) {
    const double past_plateau_s = to_seconds(now + round_trip - *backed_off_at_) - plateau_after_s_;
    const double goal =
        std::clamp(window_at_loss_ + kScale * std::pow(past_plateau_s, 3), window_, 1.5 * window_);
    reno_window_ += kRenoGrowth / window_;
    window_ = std::max(window_ + (goal - window_) / window_, reno_window_);
  } else {
    window_ += 1;
  }
  window_ = std::min(window_, kMostWindow);
}

void CubicFlow::back_off(Duration now) {
  // A flow that is losing ground aims lower still: the RFC's fast convergence.
  window_at_loss_ = window_ < window_at_loss_ ? window_ * (1 + kBackOff) / 2 : window_;
  window_ = reno_window_ = std::max(window_ * kBackOff, kLeastWindow);
  plateau_after_s_ = std::cbrt((window_at_loss_ - window_) / kScale);
  backed_off_at_ = now;
}

}  // namespace tidemesh::lab
