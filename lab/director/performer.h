#pragma once

#include <deque>
#include <optional>

#include "base/frame.h"
#include "scenario/cast.h"

namespace tidemesh::lab {

struct CapturedFrame {
  Duration at{};
  Track track = Track::video;
  FrameInfo info;
  Bytes data;
};

// How an encoder differs from the one that its scenario describes.
struct EncoderHabits {
  // --encoder-lag-ms and --encoder-overshoot show up a rate rule that swings: with 1000 and 1.2, one
  // simulated rule's swing grew from 2% to 33%. Off, so that the scenario says what an encoder does. Use them
  // after a change to the target. See journal/rates.md.
  Duration lag{};        // before it takes up a new target
  double overshoot = 1;  // what it then produces, over that target
  // --encoder-layers lets a short downlink halve frame rates before it sheds: simulated narrow viewers took 3
  // to 10 cameras that way. The gain over one layer was not measured. Off, since not every encoder has
  // layers. Use it after a change to shedding. See journal/shortage.md.
  bool layered = false;  // every other frame is in a second temporal layer
};

// The person at one camera: an encoder that follows a trace and the node's target, and a voice if they talk.
// Keep one for the whole scenario, so that no two frames have the same bytes, across restarts too.
class Performer {
 public:
  // The camera must outlive it.
  Performer(const Camera& camera, uint64_t seed, EncoderHabits habits = {});

  // The target is the camera's floor until the node gives another.
  void start(Duration now);
  void stop();
  // Zero: no video, though speech goes on. Anything else is kept within the camera's range.
  void set_target(Duration now, Rate target);
  // As in FrameRateLimit. It leaves pictures out, and makes the rest larger.
  void limit_frame_rate(uint8_t per_second) { most_per_second_ = per_second; }
  // As in FrameSizeLimit, if its camera obeys that. What is cut from a frame is added to those that follow.
  void limit_frame_size(uint32_t bytes);
  // The next frame of that track is its trace's next key frame.
  void request_key_frame(Track picture);

  // Duration::max() while stopped.
  Duration next_at() const;
  // The frame that is due at next_at(), or nothing if it is video and the target is zero.
  std::optional<CapturedFrame> capture();

  const Camera& camera() const { return camera_; }

 private:
  struct Encoder {
    size_t position = 0;  // in the trace
    bool has_reference = false;
    uint64_t since_key = 0;
  };

  Duration next_video_at() const;
  double share_kept() const;  // of the pictures
  CapturedFrame encode(Duration at, Track picture, Rate scale);
  uint32_t fit(uint32_t bytes);
  FrameInfo describe(Encoder& encoder, bool key) const;
  Encoder& encoder_of(Track picture) { return picture == Track::video ? video_ : thumbnail_; }
  Bytes noise(size_t size);

  const Camera& camera_;
  const EncoderHabits habits_;
  Random random_;
  Rate target_;
  std::deque<std::pair<Duration, Rate>> coming_targets_;  // and when the encoder takes them up
  Encoder video_;
  Encoder thumbnail_;  // it takes every second picture
  bool on_ = false;
  Duration first_video_at_{};
  uint64_t video_ticks_ = 0;
  uint8_t most_per_second_ = 0;
  uint32_t most_bytes_ = 0;
  uint32_t owed_bytes_ = 0;  // that were cut from frames of video
  double pictures_due_ = 0;
  uint64_t pictures_ = 0;  // that were not left out
  Duration next_thumbnail_at_ = Duration::max();
  Duration next_speech_at_ = Duration::max();
};

}  // namespace tidemesh::lab
