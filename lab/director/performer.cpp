#include "director/performer.h"

#include <algorithm>
#include <utility>

namespace tidemesh::lab {
namespace {

constexpr uint64_t kPerformerDraws = 0x63616d;

}  // namespace

Performer::Performer(const Camera& camera, uint64_t seed, EncoderHabits habits)
    : camera_(camera),
      habits_(habits),
      random_(scramble(seed ^ kPerformerDraws) + camera.peer),
      video_{camera.trace_start},
      thumbnail_{camera.trace_start} {}

void Performer::start(Duration now) {
  on_ = true;
  video_.has_reference = thumbnail_.has_reference = false;
  next_thumbnail_at_ = Duration::max();
  target_ = camera_.rates.min;
  coming_targets_.clear();
  // Cameras that are switched on together still do not tick together.
  first_video_at_ = now + from_seconds(random_.unit() / camera_.fps);
  video_ticks_ = pictures_ = 0;
  most_per_second_ = 0;
  most_bytes_ = owed_bytes_ = 0;
  if (camera_.talking) next_speech_at_ = now + from_ms(random_.unit() * to_ms(kSpeechInterval));
}

void Performer::stop() { on_ = false; }

void Performer::set_target(Duration now, Rate target) {
  coming_targets_.emplace_back(
      now + camera_.lag + habits_.lag,
      target > Rate{} ? std::clamp(target, camera_.rates.min, camera_.rates.max) : Rate{});
}

void Performer::limit_frame_size(uint32_t bytes) {
  if (camera_.limits_frame_size) most_bytes_ = bytes;
}

void Performer::request_key_frame(Track picture) {
  size_t& position = encoder_of(picture).position;
  while (!camera_.trace->at(position, target_).key) ++position;
}

Duration Performer::next_at() const {
  return on_ ? std::min({next_video_at(), next_thumbnail_at_, next_speech_at_}) : Duration::max();
}

std::optional<CapturedFrame> Performer::capture() {
  const Duration at = next_at();
  if (at == next_speech_at_) {
    next_speech_at_ += kSpeechInterval;
    return CapturedFrame{at, Track::speech, {}, noise(kSpeechFrameBytes)};
  }
  // A trace has a frame for each picture, so each of half as many is twice the size.
  if (at == std::exchange(next_thumbnail_at_, Duration::max()))
    return encode(at, Track::thumbnail, camera_.thumbnail * (2 / share_kept()));
  ++video_ticks_;
  for (; !coming_targets_.empty() && coming_targets_.front().first <= at; coming_targets_.pop_front())
    target_ = coming_targets_.front().second;
  pictures_due_ += share_kept();
  if (pictures_due_ < 1) return std::nullopt;
  pictures_due_ -= 1;
  ++pictures_;
  if (target_ == Rate{}) return std::nullopt;
  if (camera_.thumbnail > Rate{} && pictures_ % 2 == 1) next_thumbnail_at_ = at;
  return encode(at, Track::video, target_ * camera_.overshoot * habits_.overshoot * (1 / share_kept()));
}

double Performer::share_kept() const {
  return most_per_second_ == 0 ? 1 : std::min(most_per_second_ / camera_.fps, 1.0);
}

CapturedFrame Performer::encode(Duration at, Track picture, Rate scale) {
  Encoder& encoder = encoder_of(picture);
  const TraceFrame frame = camera_.trace->at(encoder.position++, scale);
  return {at, picture, describe(encoder, frame.key),
          noise(picture == Track::video ? fit(frame.bytes) : frame.bytes)};
}

// A real encoder sharpens a coarse key frame over the next few, each up to a third larger than it would be.
uint32_t Performer::fit(uint32_t bytes) {
  if (most_bytes_ == 0) return bytes;
  const uint32_t made = std::min(most_bytes_, bytes + std::min(owed_bytes_, bytes / 3));
  owed_bytes_ = owed_bytes_ + bytes - made;
  return made;
}

FrameInfo Performer::describe(Encoder& encoder, bool key) const {
  const bool refers = std::exchange(encoder.has_reference, true) && !key;
  encoder.since_key = refers ? encoder.since_key + 1 : 0;
  if (!refers || !habits_.layered) return {.key = key, .refers_back = refers};
  return encoder.since_key % 2 ? FrameInfo{.layer = 1, .refers_back = 1} : FrameInfo{.refers_back = 2};
}

Duration Performer::next_video_at() const {
  return first_video_at_ + from_seconds(static_cast<double>(video_ticks_) / camera_.fps);
}

Bytes Performer::noise(size_t size) {
  Bytes bytes(size);
  for (size_t done = 0; done < size; done += sizeof(uint64_t)) {
    const uint64_t word = random_();
    std::memcpy(&bytes[done], &word, std::min(sizeof word, size - done));
  }
  return bytes;
}

}  // namespace tidemesh::lab
