#include "media/references.h"

#include <algorithm>

namespace tidemesh::media {
namespace {

constexpr Duration kMaxCaptureLead = 1s;
constexpr Duration kDriftPerFrame = 10us;  // lets the feed's clock be 300 ppm slow at 30 frames a second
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
  feed_origin_ = std::min(feed_origin_ + kDriftPerFrame, origin);
  if (origin - feed_origin_ > kMaxCaptureLead) feed_origin_ = origin;  // it stalled, or began again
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
