#pragma once

#include <map>

#include "coding/stripe.h"
#include "control/camera_rate.h"
#include "control/key_frames.h"
#include "guest/head_start.h"
#include "guest/messages.h"
#include "guest/room.h"
#include "wire/frame_seal.h"
#include "wire/replay_window.h"

namespace tidemesh::guest {

// What one guest sends. No frame of it goes on whole unless it is signed, new, in time and within its target.
class Intake {
 public:
  std::optional<PlainFrame> open(Instant now, const Seed& secret, const meeting::Pass& pass,
                                 Duration deadline, const Publish& published);

  // Vets a frame for `head_start`. It must be new and in time, and not its track's first.
  std::optional<PlainFrame> peek(Instant now, Duration deadline, const Publish& begun,
                                 const std::function<bool(const PlainFrame&)>& allows);

  // One more than the highest that has come.
  uint64_t next_number(Track track) const {
    return tracks_.contains(track) ? tracks_.at(track).numbers.end() : 0;
  }

  // The most video that the guest's own uplink carries beside all else. Call several times a second.
  Rate limit(Instant now, Duration deadline);

  // The loss that the guest should send repair for: none while that would queue on its uplink, and more than
  // it has until a camera is first seen to queue, and whenever not even its key frames do.
  double loss_to_repair() const;

  std::optional<RateRange> camera;  // as its user has them
  Rate thumbnail;
  bool microphone = false;
  std::optional<CameraRate> rate;  // while its camera has a place
  std::map<Track, KeyFrameLimiter> key_frames;
  stripe::Receiver symbols;
  HeadStart head_start;
  std::optional<LaneTerms> terms;  // as the guest has been told

 private:
  struct Incoming {
    FrameSeal seal;
    ReplayWindow numbers;
    ReplayWindow begun;  // with a head start
    Policer policer;
  };

  void follow_queue(Instant now, Duration queue);

  std::map<Track, Incoming> tracks_;
  LineReport video_;  // with the frames' ages for round trips
  bool is_queued_ = false;
  Instant queued_at_ = kLongAgo;  // when that last began
  Instant modest_until_ = kLongAgo;
  Instant first_frame_at_ = kNever;
  size_t calm_bytes_ = 0;  // of video, since it last queued
  Downlink uplink_{Rate::from_kbps(50)};
};

}  // namespace tidemesh::guest
