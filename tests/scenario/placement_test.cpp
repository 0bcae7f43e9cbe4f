#include "scenario/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace tidemesh::lab {
namespace {

Cast cast_in(const std::string& file) {
  return load_scenario(TIDEMESH_SOURCE_DIR "/scenarios/" + file).and_then(draw_cast).value();
}

TEST(Placement, TheDailyCallIsSpreadEvenlyOverAnyNumberOfHosts) {
  const Cast cast = cast_in("daily-call.toml");
  for (const size_t hosts : {13, 24, 47, 48}) {
    std::vector<double> peers(hosts);
    std::vector<double> up_kbps(hosts);
    std::vector<std::set<RegionIndex>> regions(hosts);
    const std::vector<HostIndex> placement = spread_over_hosts(cast, hosts);
    for (PeerIndex peer = 0; peer < cast.peers.size(); ++peer) {
      ++peers[placement[peer]];
      up_kbps[placement[peer]] += cast.peers[peer].link.up.kbps();
      regions[placement[peer]].insert(cast.peers[peer].region);
    }
    EXPECT_LE(std::ranges::max(peers), 1.25 * 600 / static_cast<double>(hosts)) << hosts;
    EXPECT_LE(std::ranges::max(up_kbps), 1.6 * std::ranges::min(up_kbps)) << hosts;
    for (const auto& each : regions) EXPECT_LE(each.size(), 2) << hosts;
  }
}

TEST(Placement, ASiteIsKeptWhole) {
  const Cast cast = cast_in("lines/office.toml");
  ASSERT_FALSE(cast.sites.empty());
  for (size_t hosts = 1; hosts <= 2 * cast.peers.size(); ++hosts) {
    const std::vector<HostIndex> placement = spread_over_hosts(cast, hosts);
    for (PeerIndex peer = 0; peer < cast.peers.size(); ++peer) {
      EXPECT_LT(placement[peer], hosts);
      EXPECT_EQ(placement[peer], placement[cast.first_on_line_of(peer)]);
    }
  }
}

}  // namespace
}  // namespace tidemesh::lab
