#pragma once

#include "judge/evidence.h"
#include "judge/playback.h"
#include "judge/scores.h"

namespace tidemesh::lab {

struct ScoredFrame {
  Duration at{};                  // of capture
  std::optional<Duration> delay;  // nothing if it was missed
  const Standing* standing = nullptr;
  uint32_t place = 0;  // in its feed
  bool in_grace = false;
  bool watchable = false;
};

// One feed at one receiver, frame by frame.
class Pair {
 public:
  Pair(const Evidence& evidence, const Feed& feed, PeerIndex receiver, const Playback& playback);

  const std::vector<ScoredFrame>& frames() const { return frames_; }
  // Eligible frames outside grace: those that promise 3 is about.
  Tally promised(Span window) const;
  bool served(Span window) const;
  void add_to(WindowScore& score, Span window) const;

 private:
  uint64_t played_bytes(Span window) const;
  void add_switches(WindowScore& score, Span window) const;
  std::optional<Duration> longest_freeze(Span window) const;

  const Evidence& evidence_;
  const Feed& feed_;
  PeerIndex receiver_;
  const Playback& playback_;
  Spans eligible_;  // and scored
  std::vector<ScoredFrame> frames_;
};

}  // namespace tidemesh::lab
