#include "rate/camera_rate.h"

#include <algorithm>
#include <cmath>

#include "rate/price.h"

namespace tidemesh {
namespace {

constexpr double kWorthTelling = 0.01;
constexpr double kResumeAt = 1.5;  // times the floor
constexpr Duration kSuspensionDelay = 2s;
constexpr Duration kLongestWait = 30s;
constexpr int kWaitGrows = 4;
// Of the deadline, for a key frame to leave. On 1 Mbit/s, those that took 43 ms arrived, and at 70 ms did
// not.
constexpr double kKeyFrameShare = 0.36;
constexpr int kKeyFramesRemembered = 4;
// A target at its ceiling says that nobody is short, so an excess harms nobody yet. This lets through an
// encoder that budgets for half of the frame rate that it gets.
constexpr double kLeniencyAtCeiling = 1.6;
constexpr Duration kLeniencyReturnsAfter = 5s;  // one that overruns even that forfeits it

}  // namespace

CameraRate::CameraRate(RateRange range, Duration deadline, Instant now)
    : range_(range), deadline_(deadline), target_(range, now) {
  meter_.update(now, range.max);
}

void CameraRate::set_range(RateRange range, Instant now) {
  range_ = range;
  target_.set_range(range, now);
  told_.reset();
}

bool CameraRate::admit(Instant now, size_t bytes, bool key) {
  const Rate target = std::max(meter_.highest_recent_target(), wanted());
  const bool lenient = target == range_.max && now - refused_at_ > kLeniencyReturnsAfter;
  if (!policer_.admit(now, bytes, target * (lenient ? kLeniencyAtCeiling : 1))) {
    refused_at_ = now;
    return false;
  }
  meter_.on_frame(now, bytes);
  if (key && following() > Rate{}) {
    const Duration weight = following().time_for(static_cast<double>(bytes));
    key_frame_ += (weight - key_frame_) / (key_frame_ == Duration{} ? 1 : kKeyFramesRemembered);
  }
  return true;
}

void CameraRate::update(Instant now, std::optional<Rate> price, bool news, Rate spare) {
  // It hears no price while it is stopped, and must start again gently.
  target_.update(now, suspended_ ? Rate{} : lower(price, limit_of_key_frames(spare)), news);

  const bool no_room = spare < range_.min * (suspended_ ? kResumeAt : 1);
  in_doubt_since_ = no_room != suspended_ ? std::min(in_doubt_since_, now) : kNever;
  if (now - in_doubt_since_ >= (suspended_ ? resumes_after_ : kSuspensionDelay)) {
    suspended_ = no_room;
    // Its viewers cost it control traffic, so there may be room only for as long as it is stopped.
    if (suspended_) resumes_after_ = std::clamp(resumes_after_ * kWaitGrows, kSuspensionDelay, kLongestWait);
  }
  meter_.update(now, wanted());
}

// An uplink may carry a stream on average, and yet be too slow for its key frames. Everybody then misses
// those, and the frames that queue behind them.
std::optional<Rate> CameraRate::limit_of_key_frames(Rate spare) const {
  if (key_frame_ == Duration{}) return std::nullopt;
  return spare * (kKeyFrameShare * to_ms(deadline_) / to_ms(key_frame_));
}

std::optional<Rate> CameraRate::poll_target() {
  const Rate rate = wanted();
  if (told_ == rate) return std::nullopt;
  const bool at_an_end = rate == range_.max || rate <= range_.min;
  if (told_ && !at_an_end && std::abs(*told_ / rate - 1) < kWorthTelling) return std::nullopt;
  return told_ = rate;
}

}  // namespace tidemesh
