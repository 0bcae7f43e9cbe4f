#pragma once

#include "judge/pair.h"

// Where the time goes: at a call's start, and on a frame's way to all its viewers.
namespace tidemesh::lab {

// Times that may be endless, such as the delay of a frame that was missed.
class Times {
 public:
  void add(Duration time) { times_.push_back(time); }
  // The least time that `percent` of them keep to: kOpenEnded if that is endless, and nothing if there are
  // none.
  std::optional<Duration> percentile(uint64_t percent) const;

 private:
  std::vector<Duration> times_;
};

// When half of some viewers had a frame, when 90% had, and when the last had. There is a time for each frame.
struct Progress {
  Times half;
  Times most;
  Times last;
};

struct Phases {
  Times first_picture;     // for each viewer, from when it first watched a camera that was on
  Times every_picture;     // its longest wait for one of the cameras that it watched at first
  Times shortest;          // of a frame's path to a viewer, with no queue, loss or processor
  Times longest_shortest;  // of a frame's paths to all its viewers
  Times delay;             // of a frame at a viewer
  Progress everywhere;     // from its capture
  Times into_region;       // until the first viewer in a region other than its source's played it
  Progress within_region;  // from then
  // For each peer, the share of frames whose last viewer it was. Those who missed a frame share it.
  std::vector<double> was_last;
};

// Gathers a sample of the scored video frames, with all their viewers. The order of the pairs does not
// matter.
class PhaseMeter {
 public:
  void add_start(const Evidence& evidence, PeerIndex receiver, std::span<const Playback> playbacks);
  void add_pair(PeerIndex receiver, const Pair& pair);
  void merge(const PhaseMeter& other);

  Phases finish(const Evidence& evidence) &&;

 private:
  struct Arrival {
    uint32_t feed = 0;
    uint32_t place = 0;
    PeerIndex receiver = 0;
    Duration delay{};  // kOpenEnded if it was missed
    Duration shortest{};
  };
  struct Start {
    Duration first_picture{};
    Duration every_picture{};
  };

  static void add_frame(const Evidence& evidence, std::span<const Arrival> arrivals, Phases& phases);

  std::vector<Arrival> arrivals_;
  std::vector<Start> starts_;
};

}  // namespace tidemesh::lab
