#pragma once

#include "judge/spans.h"
#include "record/record.h"

namespace tidemesh::lab {

// When things happened, gathered from a record's faults and logs.
struct Timeline {
  explicit Timeline(const Record& record);

  std::vector<Spans> awake;         // for each peer: running and not paused
  std::vector<Spans> sending;       // for each camera: on, and its peer awake
  std::vector<Span> graces;         // each one, though they may overlap
  Spans grace;                      // all together
  std::vector<Duration> accidents;  // every event and every undoing, in order
  std::vector<Duration> changes;    // those, joins, and cameras starting and stopping; the last is the end
};

// Speech is always heard, and a camera is watched in one size at a time.
bool includes(const WatchChange& watch, PeerIndex source, Track track);
// Each unbroken watch of a source's camera in one size.
Spans watched_spans(const PeerLog& receiver, PeerIndex source, Track picture);

// Each stretch for which those two are in one room, with no move.
Spans together(const Record& record, PeerIndex a, PeerIndex b);

const LinkSpec& link_at(const Record& record, PeerIndex peer, Duration at);

// As that pair is labelled: the meeting's, and the extension of each who is a far partner.
inline Duration deadline_between(const Record& record, PeerIndex source, PeerIndex receiver) {
  return record.scenario.deadline + record.cast.peers[source].extension +
         record.cast.peers[receiver].extension;
}

}  // namespace tidemesh::lab
