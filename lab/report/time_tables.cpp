#include "report/time_tables.h"

namespace tidemesh::lab {
namespace {

constexpr std::array<uint64_t, 4> kPercents{50, 90, 99, 100};

Table time_by_phase(const Phases& phases) {
  Table table{"time_by_phase",
              "Where the time goes, over viewers for the start and over frames for the rest, in ms",
              {{"phase"}, {"p50", 1}, {"p90", 1}, {"p99", 1}, {"worst", 1}}};
  const auto add = [&](const std::string& name, const Times& times) {
    std::vector<Table::Cell>& row = table.rows.emplace_back(1, name);
    for (const uint64_t percent : kPercents) {
      const std::optional<Duration> time = times.percentile(percent);
      if (time == kOpenEnded) {
        row.emplace_back("missed");
      } else {
        row.emplace_back(time ? std::optional{to_ms(*time)} : std::nullopt);
      }
    }
  };
  add("start: a viewer has a picture", phases.first_picture);
  add("start: it has every picture", phases.every_picture);
  add("limit: a frame's shortest path to a viewer", phases.shortest);
  add("limit: to its farthest viewer", phases.longest_shortest);
  add("a frame at a viewer", phases.delay);
  add("half of its viewers have played it", phases.everywhere.half);
  add("90% have", phases.everywhere.most);
  add("the last has", phases.everywhere.last);
  add("phase 1: another region's first viewer has", phases.into_region);
  add("phase 2, from then: half of that region", phases.within_region.half);
  add("phase 2: 90% of it", phases.within_region.most);
  add("phase 2: its last", phases.within_region.last);
  return table;
}

Table last_viewers(const Record& record, const Phases& phases) {
  Table table{"last_viewers",
              "Who played a frame last, or missed it",
              {{"viewers"}, {"share_of_peers", 3}, {"share_of_frames", 3}}};
  const auto add = [&](const std::string& name, const auto& includes_peer) {
    double peers = 0;
    double frames = 0;
    for (PeerIndex peer = 0; peer < phases.was_last.size(); ++peer) {
      if (!includes_peer(peer)) continue;
      ++peers;
      frames += phases.was_last[peer];
    }
    table.rows.push_back({name, peers / static_cast<double>(phases.was_last.size()), frames});
  };
  for (uint32_t group = 0; group < record.scenario.groups.size(); ++group) {
    add("group " + record.scenario.groups[group].name,
        [&](PeerIndex peer) { return record.cast.peers[peer].group == group; });
  }
  for (uint32_t region = 0; region < record.scenario.network.regions.size(); ++region) {
    add("region " + record.scenario.network.regions[region],
        [&](PeerIndex peer) { return record.cast.peers[peer].region == region; });
  }
  add("on a host that lags",
      [&](PeerIndex peer) { return std::ranges::binary_search(record.on_laggards, peer); });
  return table;
}

Table time_by_activity(std::vector<TimeShares> nodes) {
  Table table{"time_by_activity",
              "What a node does with its time, over all nodes, in %",
              {{"activity"}, {"p50", 1}, {"p90", 1}, {"p99", 1}, {"most", 1}}};
  const auto add = [&](const std::string& name, double TimeShares::*share) {
    std::ranges::sort(nodes, {}, share);
    std::vector<Table::Cell>& row = table.rows.emplace_back(1, name);
    for (const uint64_t percent : kPercents)
      row.emplace_back(100 * (nodes[rank_of(percent, nodes.size())].*share));
  };
  add("computes", &TimeShares::user);
  add("is in the kernel", &TimeShares::kernel);
  add("waits for a core", &TimeShares::core_wait);
  add("waits for the disk, if the kernel counts that", &TimeShares::disk_wait);
  add("sleeps until its next turn", &TimeShares::asleep);
  return table;
}

}  // namespace

std::vector<Table> time_tables(const Record& record, const Detail& detail) {
  std::vector<Table> tables{time_by_phase(detail.phases), last_viewers(record, detail.phases)};
  if (!detail.time_shares.empty()) tables.push_back(time_by_activity(detail.time_shares));
  return tables;
}

}  // namespace tidemesh::lab
