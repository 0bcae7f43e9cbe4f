#include "judge/costs.h"

#include <cmath>

#include "judge/scores.h"
#include "judge/spans.h"
#include "judge/timeline.h"
#include "record/counters.h"

namespace tidemesh::lab {
namespace {

Duration overlap(Span a, Span b) {
  return std::max(Duration{}, std::min(a.to, b.to) - std::max(a.from, b.from));
}

// How much of a total, which every run begins at zero, was run up within a window.
template <typename Sample, typename Total>
double rise(const std::vector<Sample>& samples, const Spans& runs, Span window, const Total& total_of) {
  double sum = 0;
  for (size_t run = 0; run < runs.size(); ++run) {
    Duration since = runs[run].from;
    double before = 0;
    // A node that was told to leave is sampled once more, after its run has ended.
    const Duration next_run = run + 1 < runs.size() ? runs[run + 1].from : kOpenEnded;
    const auto all = during(samples, {since + 1us, next_run});
    // Of those before the window, only the last one counts.
    const auto within = std::ranges::lower_bound(all, window.from, {}, &Sample::at);
    const auto first = within == all.begin()
                           ? within
                           : std::ranges::lower_bound(all, std::prev(within)->at, {}, &Sample::at);
    for (const Sample& sample : std::span{first, all.end()}) {
      if (since >= window.to) break;
      if (sample.at == since) continue;
      const auto total = static_cast<double>(total_of(sample));
      sum +=
          (total - before) * to_seconds(overlap({since, sample.at}, window)) / to_seconds(sample.at - since);
      since = sample.at;
      before = total;
    }
  }
  return std::max(sum, 0.0);
}

// Only as far as the samples go, so that a missing one cannot make a node look cheap.
double seconds_sampled(const PeerLog& log, Span window) {
  return rise(log.process, log.runs, window, [&](const ProcessSample& sample) {
    return to_seconds(sample.at -
                      std::prev(std::ranges::upper_bound(log.runs, sample.at, {}, &Span::from))->from);
  });
}

double seconds_spent(const PeerLog& log, Span window, Duration ProcessSample::*total) {
  return rise(log.process, log.runs, window, [&](const auto& sample) { return to_seconds(sample.*total); });
}

}  // namespace

uint64_t offered_bytes(const Record& record, Span window) {
  uint64_t bytes = 0;
  for (const PeerLog& log : record.peers) bytes += log.offered.total(window);
  return bytes;
}

std::optional<double> site_copies(const Record& record, Span window) {
  std::optional<double> most;
  for (const std::vector<PeerIndex>& site : record.cast.sites) {
    double needed = 0;
    for (const Camera& camera : record.cast.cameras) {
      if (record.cast.share_a_site(camera.peer, site.front())) continue;
      for (const SentFrame& frame : during(record.peers[camera.peer].sent, window)) {
        const auto wants = [&](PeerIndex peer) {
          const WatchChange* watch = in_force(record.peers[peer].watches, frame.at);
          return watch && includes(*watch, camera.peer, track_of(frame.stream));
        };
        if (std::ranges::any_of(site, wants)) needed += frame.bytes;
      }
    }
    double sent = 0;
    for (const PeerIndex peer : site) sent += static_cast<double>(record.peers[peer].inbound.total(window));
    if (needed > 0) keep_highest(most, {sent / needed});
  }
  return most;
}

Downloads downloads(const Record& record, Span window) {
  Downloads found;
  double all_bytes = 0;
  Duration all_time{};
  for (const PeerLog& log : record.peers) {
    const Duration time = running_time(log, window);
    if (time == 0s) continue;
    double bytes = 0;
    for (const Span& run : intersection(log.runs, {window}))
      bytes += static_cast<double>(log.inbound.total(run));
    keep_highest(found.worst_kbps, {Rate::of(bytes, time).kbps()});
    all_bytes += bytes;
    all_time += time;
  }
  if (all_time > 0s) found.mean_kbps = Rate::of(all_bytes, all_time).kbps();
  return found;
}

DownlinkLoad downlink_load(const Record& record, PeerIndex first_on_line, Span window) {
  const std::vector<PeerIndex> sharers = record.cast.on_line_of(first_on_line);
  DownlinkLoad load;
  double all_offered = 0;
  double all_carried = 0;
  for (Duration from = window.from; from + 1s <= window.to; from += 1s) {
    double bytes = 0;
    for (const PeerIndex peer : sharers)
      bytes += static_cast<double>(record.peers[peer].inbound.total({from, from + 1s}));
    const double offered = Rate::of(bytes, 1s).kbps();
    const double carried = std::max(link_at(record, first_on_line, from).down,
                                    link_at(record, first_on_line, from + 1s - 1us).down)
                               .kbps();
    all_offered += offered;
    all_carried += carried;
    load = {all_offered / all_carried, std::max(load.busiest_second, offered / carried)};
  }
  return load;
}

std::optional<double> worst_downlink_load(const Record& record, Span window) {
  std::optional<double> worst;
  for (PeerIndex peer = 0; peer < record.peers.size() && window.to - window.from >= 1s; ++peer) {
    if (record.cast.first_on_line_of(peer) == peer)
      keep_highest(worst, {downlink_load(record, peer, window).busiest_second});
  }
  return worst;
}

Duration running_time(const PeerLog& log, Span window) {
  Duration time{};
  for (const Span& run : log.runs) time += overlap(run, window);
  return time;
}

Counters counted(const Record& record, Span window) {
  Counters sum;
  for (const PeerLog& log : record.peers) {
    for (const CounterField& field : kCounterFields) {
      const auto total_of = [&](const CounterSample& sample) { return sample.counters.*field.member; };
      sum.*field.member += std::llround(rise(log.counters, log.runs, window, total_of));
    }
  }
  return sum;
}

ProcessCosts process_costs(const Record& record, Span window) {
  ProcessCosts costs;
  double all_cpu = 0;
  double all_time = 0;
  for (const PeerLog& log : record.peers) {
    const double time = seconds_sampled(log, window);
    if (time == 0) continue;
    const double cpu = seconds_spent(log, window, &ProcessSample::cpu);
    all_cpu += cpu;
    all_time += time;
    keep_highest(costs.max_cores, {cpu / time});
    for (const ProcessSample& sample : during(log.process, {0s, window.to + 1s})) {
      keep_highest(costs.max_rss_mb, {static_cast<double>(sample.peak_rss_bytes) / 1e6});
    }
  }
  if (all_time > 0) costs.cores_per_peer = all_cpu / all_time;
  return costs;
}

std::vector<TimeShares> time_shares(const Record& record, Span window) {
  std::vector<TimeShares> nodes;
  for (const PeerLog& log : record.peers) {
    const double time = seconds_sampled(log, window);
    if (time == 0) continue;
    const auto share = [&](Duration ProcessSample::*total) {
      return seconds_spent(log, window, total) / time;
    };
    const double cpu = share(&ProcessSample::cpu);
    const double kernel = share(&ProcessSample::kernel);
    const double core_wait = share(&ProcessSample::core_wait);
    const double disk_wait = share(&ProcessSample::disk_wait);
    nodes.push_back(
        {cpu - kernel, kernel, core_wait, disk_wait, std::max(1 - cpu - core_wait - disk_wait, 0.0)});
  }
  return nodes;
}

}  // namespace tidemesh::lab
