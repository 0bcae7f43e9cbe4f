#pragma once

#include "judge/costs.h"
#include "judge/scorer.h"

namespace tidemesh::lab {

// Breakdowns of the whole scored run. They decide nothing: they show where to look.
struct Detail {
  struct Second {  // of capture time, from the start of the run
    FrameFate video;
    Tally speech;
    std::vector<std::optional<double>> target_kbps;  // for each camera
    Rate upload;                                     // of all peers together
    Rate cap;
    // These are for the warm-up too.
    Duration running_time{};
    uint64_t played = 0;  // frames of any track, by when they were played
    Counters counters;
    std::optional<double> downlink_load;
  };
  struct Upload {  // as shares of a peer's cap
    double mean = 0;
    double busiest_second = 0;
  };

  std::vector<Slice> by_receiver;  // for each peer
  std::vector<Slice> by_source;
  std::vector<PairScore> pairs;  // worst first
  FrameFate key_frames;
  FrameFate other_frames;
  Delays delays;    // of eligible frames
  Delays shortest;  // the same frames, had each taken the shortest path with no queue
  std::vector<Second> seconds;
  std::vector<Upload> uploads;                  // for each peer
  std::map<PeerIndex, DownlinkLoad> downlinks;  // by the first peer on each line
  Counters counters;
  uint64_t offered_bytes = 0;
  uint64_t useful_bytes = 0;
  Duration running_time{};  // of all peers together
  Phases phases;
  std::vector<TimeShares> time_shares;  // for each real process
};

// `totals.windows` begins with the whole scored run.
Detail make_detail(const Evidence& evidence, Scorer::Totals totals);

}  // namespace tidemesh::lab
