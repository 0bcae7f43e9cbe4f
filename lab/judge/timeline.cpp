#include "judge/timeline.h"

#include <set>

#include "base/algorithms.h"
#include "judge/rules.h"

namespace tidemesh::lab {
namespace {

Duration grace_of(FaultKind kind) {
  if (kind == FaultKind::step_clock || kind == FaultKind::flood) return {};
  return hits_whole_line(kind) || kind == FaultKind::slow ? rules::kGraceAfterSet : rules::kGrace;
}

std::vector<Spans> find_awake(const Record& record) {
  std::vector<std::vector<Span>> pauses(record.peers.size());
  for (const Fault& fault : record.faults) {
    if (fault.kind != FaultKind::pause) continue;
    for (const PeerIndex peer : fault.who) {
      // A pause dies with the process that it stopped.
      const Span* run = span_at(record.peers[peer].runs, fault.span.from);
      if (run) pauses[peer].push_back({fault.span.from, std::min(fault.span.to, run->to)});
    }
  }
  std::vector<Spans> awake;
  for (PeerIndex peer = 0; peer < record.peers.size(); ++peer) {
    const Spans runs = intersection(record.peers[peer].runs, {{Duration{}, record.scenario.duration}});
    awake.push_back(without(runs, merged(pauses[peer])));
  }
  return awake;
}

}  // namespace

Timeline::Timeline(const Record& record) : awake(find_awake(record)) {
  const Duration end = record.scenario.duration;
  for (const Camera& camera : record.cast.cameras) {
    sending.push_back(intersection(record.peers[camera.peer].cameras, awake[camera.peer]));
  }

  std::set<Duration> moments;
  for (const Fault& fault : record.faults) {
    for (const Duration at : {fault.span.from, fault.span.to}) {
      if (at >= end) continue;
      moments.insert(at);
      if (grace_of(fault.kind) > 0s) graces.push_back({at, at + grace_of(fault.kind)});
    }
  }
  grace = merged(graces);
  accidents.assign(moments.begin(), moments.end());

  for (const PeerLog& log : record.peers) {
    for (const Span& run : log.runs) moments.insert(run.from);
    for (const Span& camera : log.cameras) moments.insert({camera.from, camera.to});
  }
  changes.assign(moments.begin(), moments.lower_bound(end));
  changes.push_back(end);
}

bool includes(const WatchChange& watch, PeerIndex source, Track track) {
  if (track == Track::speech) return true;
  if (contains(watch.small, source)) return track == Track::thumbnail;
  return track == Track::video && (watch.all || contains(watch.cameras, source));
}

Spans watched_spans(const PeerLog& receiver, PeerIndex source, Track picture) {
  const auto& watches = receiver.watches;
  std::vector<Span> spans;
  for (size_t i = 0; i < watches.size(); ++i) {
    if (!includes(watches[i], source, picture)) continue;
    spans.push_back({watches[i].at, i + 1 < watches.size() ? watches[i + 1].at : kOpenEnded});
  }
  return merged(std::move(spans));
}

Spans together(const Record& record, PeerIndex a, PeerIndex b) {
  const std::optional<RoomsSpec>& rooms = record.scenario.rooms;
  if (!rooms) return {{Duration{}, kOpenEnded}};
  Spans spans{{Duration{}, rooms->at}, {rooms->at + 1us, rooms->until}, {rooms->until + 1us, kOpenEnded}};
  if (record.peers[a].room != record.peers[b].room) spans.erase(spans.begin() + 1);
  return spans;
}

const LinkSpec& link_at(const Record& record, PeerIndex peer, Duration at) {
  const LinkChange* change = in_force(record.peers[peer].links, at);
  return change ? change->link : record.cast.peers[peer].link;
}

}  // namespace tidemesh::lab
