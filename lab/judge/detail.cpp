#include "judge/detail.h"

#include "judge/caps.h"
#include "judge/costs.h"

namespace tidemesh::lab {
namespace {

Span second_at(size_t index) { return {1s * index, 1s * (index + 1)}; }

void add_fates(const Evidence& evidence, const Scorer::Totals& totals, Detail& detail) {
  for (size_t index = 0; index < totals.fates.size(); ++index) {
    const Feed& feed = evidence.feeds.all()[index];
    for (const SentFrame& frame : during(feed.frames, evidence.scored_run())) {
      const FrameFate& fate = totals.fates[index][&frame - feed.frames.data()];
      Detail::Second& second = detail.seconds[frame.at / 1s];
      if (feed.track == Track::speech) {
        second.speech += fate.eligible;
      } else {
        second.video += fate;
        (frame.key ? detail.key_frames : detail.other_frames) += fate;
      }
    }
  }
}

Detail::Upload add_upload(const Evidence& evidence, PeerIndex peer, std::vector<Detail::Second>& seconds) {
  const PeerLog& log = evidence.record.peers[peer];
  Detail::Upload upload;
  Rate all_offered;
  Rate all_allowed;
  for (size_t i = 0; i < seconds.size(); ++i) {
    const Span second = second_at(i);
    const Rate cap =
        std::max(cap_at(evidence.record, peer, second.from), cap_at(evidence.record, peer, second.to - 1us));
    const Rate allowed = cap * to_seconds(running_time(log, second));
    const Rate offered = Rate::of(static_cast<double>(log.offered.total(second)), 1s);
    seconds[i].upload = seconds[i].upload + offered;
    seconds[i].cap = seconds[i].cap + allowed;
    if (!evidence.scored_run().contains(second.from)) continue;
    all_offered = all_offered + offered;
    all_allowed = all_allowed + allowed;
    upload.busiest_second = std::max(upload.busiest_second, offered / cap);
  }
  if (all_allowed > Rate{}) upload.mean = all_offered / all_allowed;
  return upload;
}

void add_load(const Record& record, std::vector<Detail::Second>& seconds) {
  for (size_t i = 0; i < seconds.size(); ++i) {
    seconds[i].counters = counted(record, second_at(i));
    seconds[i].downlink_load = worst_downlink_load(record, second_at(i));
    for (const PeerLog& log : record.peers) {
      const auto played_by = [&](Duration at) {
        return std::ranges::lower_bound(log.played, at, {}, &PlayedFrame::at);
      };
      seconds[i].played += played_by(second_at(i).to) - played_by(second_at(i).from);
      seconds[i].running_time +=
          running_time(log, {second_at(i).from, std::min(second_at(i).to, record.scenario.duration)});
    }
  }
}

}  // namespace

Detail make_detail(const Evidence& evidence, Scorer::Totals totals) {
  const Record& record = evidence.record;
  const Span run = evidence.scored_run();
  Detail detail{
      .by_receiver = std::move(totals.by_receiver),
      .by_source = std::vector<Slice>(record.peers.size()),
      .pairs = std::move(totals.pairs),
      .delays = totals.windows.front().delays,
      .shortest = totals.shortest,
      .seconds = std::vector<Detail::Second>(std::chrono::ceil<std::chrono::seconds>(run.to).count()),
      .counters = counted(record, run),
      .offered_bytes = offered_bytes(record, run),
      .useful_bytes = totals.windows.front().played_bytes,
      .phases = std::move(totals.phases).finish(evidence),
      .time_shares = time_shares(record, run)};
  std::ranges::sort(detail.pairs, {}, [](const PairScore& pair) {
    return std::tuple{*pair.frames.share(), -pair.p50_ms, pair.receiver, pair.source};
  });
  add_fates(evidence, totals, detail);
  add_load(record, detail.seconds);
  for (CameraIndex camera = 0; camera < record.cast.cameras.size(); ++camera) {
    detail.by_source[record.cast.cameras[camera].peer] = totals.by_camera[camera];
    for (size_t i = 0; i < detail.seconds.size(); ++i) {
      detail.seconds[i].target_kbps.push_back(evidence.targets.mean_kbps(camera, second_at(i)));
    }
  }
  for (PeerIndex peer = 0; peer < record.peers.size(); ++peer) {
    detail.uploads.push_back(add_upload(evidence, peer, detail.seconds));
    detail.running_time += running_time(record.peers[peer], run);
    if (record.cast.first_on_line_of(peer) == peer) detail.downlinks[peer] = downlink_load(record, peer, run);
  }
  return detail;
}

}  // namespace tidemesh::lab
