#pragma once

#include "judge/pair.h"
#include "judge/phases.h"
#include "judge/recovery.h"

namespace tidemesh::lab {

// Scores receivers one at a time. Each thread has its own, and they are merged at the end.
class Scorer {
 public:
  struct Totals {
    Breaches breaches;
    std::vector<WindowScore> windows;
    std::vector<Slice> by_camera;
    std::vector<Slice> by_receiver;
    std::vector<PairScore> pairs;
    std::vector<std::vector<FrameFate>> fates;  // for each feed, for each frame
    Delays shortest;                            // of the path of each eligible video frame
    PhaseMeter phases;
  };

  Scorer(const Evidence& evidence, const std::vector<Span>& windows);

  void score_receiver(PeerIndex receiver);
  void merge(const Scorer& other);
  // Holds each source to promise 3, once every receiver is scored and merged.
  void score_sources();

  Totals& totals() { return totals_; }
  const Recovery& recovery() const { return recovery_; }

 private:
  void check_on_time(PeerIndex receiver, const Pair& pair);
  void add_breakdowns(const Feed& feed, PeerIndex receiver, const Pair& pair);
  std::optional<Duration> join_time(PeerIndex receiver, Span run,
                                    const std::vector<Playback>& playbacks) const;

  const Evidence& evidence_;
  const std::vector<Span>& windows_;
  Totals totals_;
  Recovery recovery_;
};

}  // namespace tidemesh::lab
