#include "control/camera_rate.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/smoothing.h"
#include "control/slowdown.h"

namespace tidemesh {
namespace {

constexpr double kWorthTelling = 0.01;
constexpr double kResumeAt = 1.5;  // times the floor
constexpr Duration kSuspensionDelay = 2s;
constexpr Duration kLongestWait = 30s;
constexpr int kWaitGrows = 4;
constexpr double kPlainRoom = 3;           // times the ceiling, which no viewers' control traffic uses up
constexpr Duration kRoomProvedAfter = 5s;  // of sending, by when the viewers are back
// A target at its ceiling says that nobody is short, so an excess harms nobody yet. This lets through an
// encoder that budgets for half of the frame rate that it gets.
constexpr double kLeniencyAtCeiling = 1.6;
constexpr Duration kLeniencyReturnsAfter = 5s;  // one that overruns even that forfeits it
// In a shortage, what is left of a picture that is mostly refused is of little use, and its large frames cost
// relays more than their bytes. So it is allowed as little as this share of its target.
constexpr double kLeastShare = 0.4;
constexpr Duration kRefusalsFadeIn = 2s;
// At 150 ms these are 12 kB, which a key frame of 360 lines needs, and 30 kB, above which relays on ordinary
// lines hold a frame too long. They and the next two were chosen in journal/largest-frame.md.
constexpr RateRange kLargestFramePerDeadline{Rate::from_kbps(640), Rate::from_kbps(1600)};
// Of the deadline, for a frame's own bytes on its source's line.
constexpr double kShareOnTheLine = 0.25;
// A smaller key frame would be too coarse to be of use.
constexpr double kLeastUsualFrames = 3;
constexpr double kSizeWorthTelling = 0.15;

}  // namespace

CameraRate::CameraRate(RateRange range, Rate start, Instant now)
    : range_(range), target_(levels_of(range), start, now) {
  meter_.update(now, start);
}

void CameraRate::set_range(RateRange range, Instant now) {
  range_ = range;
  target_.set_range(levels_of(range), now);
  if (limits_frame_rate()) told_frame_rate_ = 0;
  told_.reset();
  told_frame_size_ = {};
}

bool CameraRate::admit(Instant now, size_t bytes) {
  const bool admitted = policer_.admit(now, bytes, allowance(now));
  const double kept =
      1 - weight_of(now - std::max(std::exchange(offered_at_, now), now - 1min), kRefusalsFadeIn);
  offered_bytes_ = offered_bytes_ * kept + static_cast<double>(bytes);
  refused_bytes_ = refused_bytes_ * kept + static_cast<double>(admitted ? 0 : bytes);
  if (!admitted) {
    refused_at_ = now;
    return false;
  }
  meter_.on_frame(now, bytes);
  return true;
}

// An application that keeps within the policer's tolerance always wins all of it back.
Rate CameraRate::allowance(Instant now) const {
  if (wanted() == range_.max)
    return range_.max * (now - refused_at_ > kLeniencyReturnsAfter ? kLeniencyAtCeiling : 1);
  const Rate most = std::max(meter_.highest_recent_target(), wanted());
  return most + (wanted() * kLeastShare - most) * (refused_bytes_ / std::max(offered_bytes_, 1.0));
}

void CameraRate::update(Instant now, const RateLimit& limit, Rate spare) {
  // It hears of no limit while it is stopped, and must start again gently.
  target_.update(now, suspended_ ? RateLimit{.own = Rate{}} : limit);
  slowed_by_ = limit.slowed_by;

  const bool no_room = spare < range_.min * (suspended_ ? kResumeAt : 1);
  in_doubt_since_ = no_room != suspended_ ? std::min(in_doubt_since_, now) : kNever;
  // The wait is for room that lasts only while the camera is stopped. Any other has come from the line.
  if (suspended_ || no_room) cramped_at_ = now;
  if (spare > range_.max * kPlainRoom || now > cramped_at_ + kRoomProvedAfter) resumes_after_ = {};
  if (now - in_doubt_since_ >= (suspended_ ? resumes_after_ : kSuspensionDelay)) {
    suspended_ = no_room;
    // Its viewers cost it control traffic, so there may be room only for as long as it is stopped.
    if (suspended_) resumes_after_ = std::clamp(resumes_after_ * kWaitGrows, kSuspensionDelay, kLongestWait);
  }
  meter_.update(now, wanted());
}

// Only what every node hears of at once counts. Somebody who has crashed is given up much later.
void CameraRate::count_heads(Instant now, size_t people, size_t cameras) {
  if (people > people_ || (people == people_ && cameras != cameras_)) target_.on_change(now);
  people_ = people;
  cameras_ = cameras;
}

Rate CameraRate::level() const { return std::min(target_.rate(), Slowdown::level_after(slowed_by_, range_)); }

Rate CameraRate::wanted() const {
  if (suspended_) return Rate{};
  return std::max(std::min(most_.value_or(range_.max), level()), range_.min);
}

Rate CameraRate::following() const {
  const Rate rate = meter_.following();
  return told_frame_rate_ == 0 || rate > range_.min || rate == Rate{}
             ? rate
             : std::min(rate, level_at(told_frame_rate_, range_.min));
}

std::optional<FrameRateLimit> CameraRate::poll_frame_rate() {
  const uint8_t per_second = frame_rate_at(level(), range_.min);
  if (std::exchange(told_frame_rate_, per_second) == per_second) return std::nullopt;
  return frame_rate();
}

std::optional<FrameSizeLimit> CameraRate::poll_frame_size(Rate line, Duration deadline) {
  const double usual = wanted().bytes_in(1s) / frame_rate_at(level(), range_.min);
  const double crosses =
      std::clamp(line * kShareOnTheLine, kLargestFramePerDeadline.min, kLargestFramePerDeadline.max)
          .bytes_in(deadline);
  const double bytes = std::min<double>(std::max(crosses, usual * kLeastUsualFrames), kMaxFrameBytes);
  if (std::abs(bytes - told_frame_size_.bytes) <= kSizeWorthTelling * bytes) return std::nullopt;
  return told_frame_size_ = {static_cast<uint32_t>(bytes)};
}

std::optional<Rate> CameraRate::poll_target() {
  const Rate rate = wanted();
  if (told_ == rate) return std::nullopt;
  const bool at_an_end = rate == range_.max || rate <= range_.min;
  if (told_ && !at_an_end && std::abs(*told_ / rate - 1) < kWorthTelling) return std::nullopt;
  return told_ = rate;
}

}  // namespace tidemesh
