#pragma once

#include <map>

#include "coding/stripe.h"
#include "control/camera_rate.h"
#include "control/key_frames.h"
#include "control/video_pause.h"
#include "guest/head_start.h"
#include "guest/held_frames.h"
#include "guest/messages.h"
#include "guest/uplink_control.h"
#include "mesh/allowance.h"
#include "wire/frame_seal.h"
#include "wire/replay_window.h"

namespace tidemesh::guest {

// What one guest sends. No frame of it goes on whole unless it is signed, new, in time and within its target.
class Intake {
 public:
  // A frame may be dated up to `extension` ahead.
  std::optional<PlainFrame> open(Instant now, const Seed& secret, const meeting::Pass& pass,
                                 Duration deadline, Duration extension, const Publish& published);

  // Vets a frame for `head_start`. It must be new and in time, and not its track's first.
  std::optional<PlainFrame> peek(Instant now, Duration deadline, const Publish& begun,
                                 const std::function<bool(const PlainFrame&)>& allows);

  // One more than the highest that has come.
  uint64_t next_number(Track track) const {
    return tracks_.contains(track) ? tracks_.at(track).numbers.end() : 0;
  }

  // Whether to ask for the rest of one more frame. Not on a line that queues, nor more often than loss
  // explains.
  bool may_ask_again(Instant now);

  // The last words before a mute may still be held.
  bool is_speaking() const { return microphone || held.has_speech(); }

  std::optional<RateRange> camera;  // as its user has them
  Rate thumbnail;
  bool microphone = false;
  std::optional<CameraRate> rate;  // while its camera has a place
  VideoPause pause;
  std::map<Track, KeyFrameLimiter> key_frames;
  Instant key_frame_overdue_at = kNever;  // one of its video that was asked for before its lane was in use
  stripe::Receiver symbols;
  UplinkControl uplink;
  HeadStart head_start;
  HeldFrames held;
  std::optional<LaneTerms> terms;  // as the guest has been told

 private:
  struct Incoming {
    FrameSeal seal;
    ReplayWindow numbers;
    ReplayWindow begun;  // with a head start
    Policer policer;
  };

  std::map<Track, Incoming> tracks_;
  Allowance requests_;
};

}  // namespace tidemesh::guest
