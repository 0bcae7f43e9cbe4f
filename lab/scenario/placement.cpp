#include "scenario/placement.h"

#include <algorithm>
#include <map>
#include <utility>

namespace tidemesh::lab {
namespace {

// However wide its uplink, a node relays only so much. In the daily call the widest are 3 times the mean.
constexpr double kMostRelayed = 3;
// With its share of the switch a guest takes 0.04 of a core, and the mean node, whose work is 2, takes 0.2.
constexpr double kGuestsWork = 0.4;

struct LineWork {
  PeerIndex first = 0;
  double work = 0;
};

// Each node receives about as much as any other, and each line sends in proportion to its uplink.
std::map<RegionIndex, std::vector<LineWork>> lines_by_region(const Cast& cast) {
  double all_kbps = 0;
  for (PeerIndex peer = 0; peer < cast.peers.size(); ++peer) {
    const PeerSpec& spec = cast.peers[peer];
    if (cast.first_on_line_of(peer) == peer && !spec.guest) all_kbps += spec.link.up.kbps();
  }
  const double mean_kbps =
      all_kbps / static_cast<double>(std::ranges::count(cast.peers, false, &PeerSpec::guest));

  std::map<RegionIndex, std::vector<LineWork>> regions;
  for (PeerIndex peer = 0; peer < cast.peers.size(); ++peer) {
    if (cast.first_on_line_of(peer) != peer) continue;
    const PeerSpec& spec = cast.peers[peer];
    const auto nodes = static_cast<double>(cast.on_line_of(peer).size());
    const double relayed = std::min(spec.link.up.kbps() / mean_kbps, kMostRelayed * nodes);
    regions[spec.region].push_back({peer, spec.guest ? nodes * kGuestsWork : nodes + relayed});
  }
  return regions;
}

double work_of(const std::vector<LineWork>& lines) {
  double work = 0;
  for (const LineWork& line : lines) work += line.work;
  return work;
}

struct Quota {
  HostIndex host = 0;
  double work = 0;
  double given = 0;
};

}  // namespace

// The regions' work is laid end to end and cut into equal parts, which gives each host its quota of each
// region. Lines are then dealt, heaviest first, in proportion to the quotas (Sainte-Laguë's method).
std::vector<HostIndex> spread_over_hosts(const Cast& cast, size_t hosts) {
  auto regions = lines_by_region(cast);
  double part = 0;
  for (const auto& [region, lines] : regions) part += work_of(lines) / static_cast<double>(hosts);

  std::vector<HostIndex> placement(cast.peers.size());
  double laid = 0;
  for (auto& [region, lines] : regions) {
    const double from = std::exchange(laid, laid + work_of(lines));
    std::vector<Quota> quotas;
    for (HostIndex host = 0; host < hosts; ++host) {
      const double overlap = std::min(laid, part * (host + 1)) - std::max(from, part * host);
      if (overlap > 0) quotas.push_back({host, overlap});
    }
    std::ranges::stable_sort(lines, std::greater{}, &LineWork::work);
    for (const LineWork& line : lines) {
      Quota& least_met = *std::ranges::min_element(
          quotas, {}, [&](const Quota& quota) { return (quota.given + line.work / 2) / quota.work; });
      least_met.given += line.work;
      for (const PeerIndex peer : cast.on_line_of(line.first)) placement[peer] = least_met.host;
    }
  }
  return placement;
}

}  // namespace tidemesh::lab
