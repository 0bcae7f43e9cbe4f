#pragma once

#include "judge/feeds.h"
#include "judge/standing.h"
#include "judge/targets.h"
#include "judge/timeline.h"

namespace tidemesh::lab {

// A record, with all that is worked out from it before any played frame is looked at.
struct Evidence {
  Evidence(const Record& seen, unsigned threads)
      : record(seen),
        timeline(seen),
        standings(seen, timeline, threads),
        feeds(seen),
        targets(seen, timeline) {}
  Evidence(const Evidence&) = delete;

  // From the end of warm-up to the end of the run.
  Span scored_run() const { return {record.scenario.warmup, record.scenario.duration}; }

  const Record& record;
  const Timeline timeline;
  const Standings standings;
  const Feeds feeds;
  const Targets targets;
};

}  // namespace tidemesh::lab
