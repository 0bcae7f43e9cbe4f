#include "media/references.h"

#include <algorithm>
#include <utility>

namespace tidemesh::media {
namespace {

constexpr Duration kMaxCaptureLead = 1s;
constexpr Duration kOriginWindow = 2s;  // longer than the gap between two bursts that can be spaced out
constexpr size_t kRememberedFrames = 256;

}  // namespace

std::optional<FrameInfo> Labeller::label(const FeedFrame& frame, Instant now) {
  FrameInfo info{
      .key = frame.role == Role::key, .codec = codec_, .capture_lead = capture_lead(frame.time, now)};
  if (frame.role == Role::standalone) return info;
  if (frame.after_loss || since_reference_ == UINT16_MAX) break_chain();
  if (!info.key) {
    if (!since_reference_) return std::nullopt;
    info.refers_back = ++*since_reference_;
  }
  if (frame.role == Role::disposable) {
    info.layer = 1;
  } else {
    since_reference_ = 0;
  }
  return info;
}

// Programs hand frames over in bursts. How much later than the promptest each came restores their spacing.
Duration Labeller::capture_lead(Duration feed_time, Instant now) {
  const Instant origin = now - feed_time;
  // Only recent frames count. The feed's clock may be slow, or may have stood still for a moment.
  if (now >= window_began_ + kOriginWindow) {
    window_began_ = now;
    feed_origin_ = std::exchange(window_origin_, origin);
  }
  window_origin_ = std::min(window_origin_, origin);
  feed_origin_ = std::min(feed_origin_, origin);
  // It stalled, or began again.
  if (origin - feed_origin_ > kMaxCaptureLead) feed_origin_ = window_origin_ = origin;
  return origin - feed_origin_;
}

bool DecodeGate::admit(const PlayFrame& frame) {
  if (frame.info.key || frame.stream != stream_) reset();
  stream_ = frame.stream;
  const bool has_reference =
      frame.info.refers_back == 0
          ? !admitted_.empty()
          : std::ranges::binary_search(admitted_, frame.number - frame.info.refers_back);
  if (!frame.info.key && !has_reference) return false;
  admitted_.push_back(frame.number);
  if (admitted_.size() > kRememberedFrames) admitted_.pop_front();
  return true;
}

}  // namespace tidemesh::media
