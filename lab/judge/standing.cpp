#include "judge/standing.h"

#include "judge/epoch.h"
#include "judge/parallel.h"
#include "judge/rules.h"

namespace tidemesh::lab {
namespace {

// So that a hop that loses exactly the most allowed is not ruled out by rounding.
constexpr double kRounding = 1e-9;

void extend(std::vector<Standing>& standings, const Standing& next) {
  if (!standings.empty()) {
    Standing& last = standings.back();
    if (last.span.to == next.span.from && last.shortest == next.shortest && last.floor == next.floor &&
        last.eligible == next.eligible) {
      last.span.to = next.span.to;
      return;
    }
  }
  standings.push_back(next);
}

Duration longest_hold(const PeerSpec& peer) { return peer.stall + peer.hiccup; }

// A far partner's frames pass through the middle of the meeting, which is taken to be where its founder is.
// So a member who is far from there gains nothing by being near the partner.
bool meets_in_the_middle(const Record& record, const Epoch& epoch, PeerIndex source, PeerIndex receiver) {
  const auto is_far = [&](PeerIndex peer) { return record.cast.peers[peer].extension > 0ms; };
  if (is_far(source) == is_far(receiver)) return true;
  const PeerIndex other = is_far(source) ? receiver : source;
  const auto path = epoch.paths_from(0)[other];
  return other == 0 || (path && path->delay <= record.scenario.deadline * rules::kFloorShareOfDeadline);
}

std::vector<std::vector<Standing>> standings_of(const Camera& camera, const Record& record,
                                                const std::vector<std::optional<Epoch>>& epochs) {
  const double largest_frame = camera.trace->largest_frame_bytes(camera.rates.max);

  std::vector<std::vector<Standing>> by_receiver(record.peers.size());
  for (const auto& epoch : epochs) {
    const auto paths = epoch->paths_from(camera.peer);
    for (PeerIndex receiver = 0; receiver < paths.size(); ++receiver) {
      const auto& path = paths[receiver];
      if (!path) continue;
      const LinkSpec& out = epoch->link(camera.peer);
      const LinkSpec& in = epoch->link(receiver);
      const Duration on_lines = path->on_lan ? kLanRate.time_for(largest_frame)
                                             : out.up.time_for(largest_frame) + queue_up(out) +
                                                   in.down.time_for(largest_frame) + queue_down(in);
      const Duration floor = path->delay + on_lines + longest_hold(record.cast.peers[camera.peer]) +
                             longest_hold(record.cast.peers[receiver]);
      const auto highest_floor =
          std::chrono::round<Duration>(deadline_between(record, camera.peer, receiver) *
                                       rules::kFloorShareOfDeadline) -
          record.scenario.network.jitter;
      const bool eligible = floor <= highest_floor && epoch->has_capacity(receiver) &&
                            path->worst_hop_loss <= rules::kMostHopLoss + kRounding &&
                            meets_in_the_middle(record, *epoch, camera.peer, receiver);
      extend(by_receiver[receiver], {epoch->span(), path->delay, floor, eligible});
    }
  }
  return by_receiver;
}

}  // namespace

Standings::Standings(const Record& record, const Timeline& timeline, unsigned threads)
    : record_(record), by_camera_(record.cast.cameras.size()) {
  const std::vector<Span> spans = epoch_spans(record, timeline);
  std::vector<std::optional<Epoch>> epochs(spans.size());
  for_each_in_parallel(spans.size(), threads,
                       [&](size_t i, unsigned) { epochs[i].emplace(record, timeline, spans[i]); });
  for_each_in_parallel(by_camera_.size(), threads, [&](size_t i, unsigned) {
    by_camera_[i] = standings_of(record.cast.cameras[i], record, epochs);
  });
}

Spans Standings::scored(CameraIndex camera, PeerIndex receiver, Track track) const {
  const PeerIndex source = record_.cast.cameras[camera].peer;
  const Duration deadline = deadline_between(record_, source, receiver);
  std::vector<Span> joined;
  for (const Standing& standing : of(camera, receiver)) joined.push_back(standing.span);

  Spans spans{{record_.scenario.warmup, kOpenEnded}};
  const auto require = [&](const Spans& condition, Duration lead, Duration tail) {
    spans = intersection(spans, trimmed(condition, lead, tail));
  };
  require(merged(std::move(joined)), rules::kAfterRejoining, deadline);
  require(record_.peers[source].runs, rules::kAfterStart, deadline);
  require(record_.peers[receiver].runs, rules::kAfterStart, deadline);
  require(record_.peers[source].cameras, rules::kAfterWatching, 0s);
  if (record_.scenario.rooms) require(together(record_, source, receiver), rules::kAfterMoving, deadline);
  if (track != Track::speech) {
    Spans watched = watched_spans(record_.peers[receiver], source, Track::video);
    std::ranges::copy(watched_spans(record_.peers[receiver], source, Track::thumbnail),
                      std::back_inserter(watched));
    require(merged(std::move(watched)), rules::kAfterWatching, deadline);
  }
  return spans;
}

}  // namespace tidemesh::lab
