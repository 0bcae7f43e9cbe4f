#pragma once

#include <optional>

#include "control/encoder_meter.h"
#include "control/frame_rate.h"
#include "control/policer.h"
#include "control/target.h"

namespace tidemesh {

// The rate of this node's own camera: sets its target, and holds the application to it.
class CameraRate {
 public:
  CameraRate(RateRange range, Rate start, Instant now);

  void set_range(RateRange range, Instant now);
  RateRange range() const { return range_; }

  // Whether the frame may be sent.
  bool admit(Instant now, size_t bytes);
  // `spare` is what this node's uplink has for its own tracks. Call about ten times a second.
  void update(Instant now, const RateLimit& limit, Rate spare);

  // Tells it of the meeting's changes. Call as often as update().
  void count_heads(Instant now, size_t people, size_t cameras);

  // For a limit that is found by trying. It holds only if the camera follows it exactly, with no dead band.
  void hold_to(std::optional<Rate> most) { most_ = most; }

  // The target, each time that it has moved enough to tell the application. Zero: stop for now.
  std::optional<Rate> poll_target();
  Rate target() const { return told_.value_or(Rate{}); }
  // Likewise, once the target is at its floor. A camera begins with no limit.
  std::optional<FrameRateLimit> poll_frame_rate();
  FrameRateLimit frame_rate() const { return {limits_frame_rate() ? told_frame_rate_ : uint8_t{0}}; }
  bool limits_frame_rate() const { return told_frame_rate_ != kFrameRates.front(); }
  // Likewise, by the `line` that its frames leave through.
  std::optional<FrameSizeLimit> poll_frame_size(Rate line, Duration deadline);
  FrameSizeLimit frame_size() const { return told_frame_size_; }
  // The target that the encoder is in fact following, or with fewer frames a second, their level.
  Rate following() const;

 private:
  Rate level() const;
  Rate wanted() const;
  Rate allowance(Instant now) const;

  RateRange range_;
  Target target_;
  EncoderMeter meter_;
  Policer policer_;
  size_t people_ = 0;
  size_t cameras_ = 0;
  Instant refused_at_ = kLongAgo;
  Instant offered_at_ = kLongAgo;
  double offered_bytes_ = 0;  // this and the next are of late
  double refused_bytes_ = 0;
  std::optional<Rate> most_;
  std::optional<Rate> told_;
  uint8_t told_frame_rate_ = kFrameRates.front();  // zero if it is to be told again
  FrameSizeLimit told_frame_size_;
  uint8_t slowed_by_ = 0;
  bool suspended_ = false;
  Duration resumes_after_{};  // of room
  Instant cramped_at_ = kLongAgo;
  Instant in_doubt_since_ = kNever;  // whether it should be
};

}  // namespace tidemesh
