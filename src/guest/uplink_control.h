#pragma once

#include "guest/room.h"

namespace tidemesh::guest {

// Congestion control for a guest's camera, at its host. The browser's own is out of play, since the host
// acknowledges whatever is lost (see roaming/lane.h). The camera gets the least of:
// - what fits the capacity that its frames have proved,
// - what its line has carried while a queue stood or loss was heavy,
// - what TCP to a near server would get at the same loss (RFC 5348), or twice that while nothing queues.
// journal/guest-camera-carrier.md has the figures against Cubic.
class UplinkControl {
 public:
  // A picture that has come whole. Its ages need be right only relative to each other.
  struct Arrival {
    Duration first_age;  // when its first symbol came
    Duration age;
    size_t bytes;
    size_t lost_before = 0;  // frames
    bool is_video = true;
  };
  void add(Instant now, const Arrival& arrival);
  void note_lane(Instant now);
  // Its frames may still queue behind a congestion window, which says nothing of its line.
  bool is_opening(Instant now) const { return now < open_at_; }

  // Returns the most that the video may have. `loss` is of symbols, and `video` what it has now. Call about
  // ten times a second.
  Rate update(Instant now, double loss, Duration deadline, Rate video);

  // What the line has lately been seen to carry at least, headers and all. Zero until a frame has shown it.
  Rate capacity() const { return std::max(capacity_, capacity_before_); }
  // How many times its loss the guest should send repair for. None while that would only queue.
  double repair_factor() const;
  // How many packets at once open a lane's window as far as this line and such a camera can use.
  uint8_t padding_packets(Rate video, Duration rtt) const;

 private:
  void follow_queue(Instant now, Duration queue, Rate video);
  void follow_fair_rate(Instant now, double loss);

  LineReport report_;  // with ages for round trips
  Downlink carried_{Rate::from_kbps(50)};
  Instant open_at_ = kNever;

  Rate capacity_;
  Rate capacity_before_;
  size_t frames_measured_ = 0;  // since capacity_ began afresh
  Rate fitting_;
  std::optional<Rate> fair_;

  int queued_reports_ = 0;  // in a row
  bool is_queued_ = false;
  Instant queued_at_ = kLongAgo;  // when that last began
  size_t calm_bytes_ = 0;         // of video, since then
  struct Retreat {
    Rate to;
    Instant until;
  };
  std::optional<Retreat> retreat_;
};

}  // namespace tidemesh::guest
