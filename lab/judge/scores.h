#pragma once

#include <vector>

#include "judge/tally.h"
#include "record/record.h"

// What scoring adds up. Sums do not depend on their order, so any number of threads gives the same.
namespace tidemesh::lab {

// All pairs over one window of capture time. Video, unless it says speech.
struct WindowScore {
  Tally served;        // of pairs
  Tally large_served;  // of those that watched the full size, by those frames alone
  Tally scored;
  Tally eligible;
  Tally speech;
  Tally watchable;
  Delays delays;
  Delays excess;
  uint64_t played_bytes = 0;
  std::optional<double> worst_pair;
  std::optional<double> worst_receiver_p99_ms;
  std::optional<Duration> freeze;
  std::optional<Duration> unexcused_freeze;  // with its time in grace left out
  std::vector<Duration> joins;
  std::vector<Duration> switches;  // from each change to a large tile until a key frame of it is played

  WindowScore& operator+=(const WindowScore& other);
};

// The scored video of some set of pairs over the whole run.
struct Slice {
  struct Part {
    Tally frames;
    Delays delays;
  };

  Tally served;  // of pairs
  Part eligible;
  Part ineligible;

  Slice& operator+=(const Slice& other);
  Part both() const;
};

// The scored video of one pair over the whole run.
struct PairScore {
  PeerIndex source = 0;
  PeerIndex receiver = 0;
  Tally frames;
  Tally eligible;
  Tally bytes;
  bool served = false;
  Duration shortest{};  // at its first scored frame
  Duration floor{};
  double p50_ms = 0;
};

// How one frame fared at all the receivers where it was scored.
struct FrameFate {
  Tally scored;
  Tally eligible;

  FrameFate& operator+=(const FrameFate& other) {
    scored += other.scored;
    eligible += other.eligible;
    return *this;
  }
};

// Keeps the higher or the lower, where nothing loses to anything.
template <typename T>
void keep_highest(std::optional<T>& kept, const std::optional<T>& other) {
  if (other && (!kept || *other > *kept)) kept = other;
}
template <typename T>
void keep_lowest(std::optional<T>& kept, const std::optional<T>& other) {
  if (other && (!kept || *other < *kept)) kept = other;
}

}  // namespace tidemesh::lab
