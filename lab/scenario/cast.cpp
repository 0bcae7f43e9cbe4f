#include "scenario/cast.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "scenario/selector.h"

namespace tidemesh::lab {
namespace {

constexpr uint32_t kDoors = 3;
constexpr Duration kDoorGap = 50ms;
constexpr Range kUsualStartSeconds{0.25, 5};
// Real lines have dice of their own, so that a scenario without them draws the cast that it always did.
constexpr uint64_t kRealLineDraws = 0x6c696e65;
constexpr uint64_t kWallClockDraws = 0x77616c6c;  // and so do wall clocks
constexpr uint64_t kClumpDraws = 0x636c756d;      // and clumps
constexpr uint64_t kJitterDraws = 0x6a697474;     // and jitter

// The numbers 0 to count - 1 in a random order. std::shuffle's order differs between standard libraries.
std::vector<uint32_t> permutation(size_t count, Random& random) {
  std::vector<uint32_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  for (size_t left = count; left > 1; --left) std::swap(order[left - 1], order[random.below(left)]);
  return order;
}

// How many of a group's peers each region gets, by largest remainder.
std::vector<uint32_t> quotas_of(const Group& group) {
  const double total = std::accumulate(group.region_weights.begin(), group.region_weights.end(), 0.0);
  std::vector<uint32_t> quotas;
  std::vector<double> remainders;
  for (const double weight : group.region_weights) {
    const double share = group.count * weight / total;
    quotas.push_back(static_cast<uint32_t>(share));
    remainders.push_back(share - std::floor(share));
  }
  for (uint32_t dealt = std::reduce(quotas.begin(), quotas.end()); dealt < group.count; ++dealt) {
    const auto largest = std::ranges::max_element(remainders);
    ++quotas[largest - remainders.begin()];
    *largest = -1;
  }
  return quotas;
}

std::vector<RegionIndex> deal_to_regions(const Group& group) {
  const std::vector<uint32_t> quotas = quotas_of(group);
  std::vector<RegionIndex> regions;
  for (uint32_t round = 0; regions.size() < group.count; ++round) {
    for (RegionIndex region = 0; region < quotas.size(); ++region) {
      if (round < quotas[region]) regions.push_back(region);
    }
  }
  return regions;
}

PeerSpec draw_peer(const Group& group, Random& random) {
  PeerSpec peer{
      .link = {.up = Rate::from_kbps(draw(group.up_kbps, random)),
               .down = Rate::from_kbps(draw(group.down_kbps, random)),
               .access = from_ms(draw(group.access_ms, random)),
               .asymmetry = from_ms(draw(group.asymmetry_ms, random)),
               .buffer = from_ms(draw(group.buffer_ms, random)),
               .loss = draw(group.loss, random)},
      .nat = group.nat,
      .clock = {from_ms(draw(group.clock_offset_ms, random)), draw(group.clock_drift_ppm, random)},
      .start = from_seconds(draw(group.start_s.high > 0 ? group.start_s : kUsualStartSeconds, random)),
      .rewatch = from_seconds(draw(group.rewatch_s, random))};
  peer.guest = group.guest;
  peer.udp_blocked = group.udp_blocked;
  peer.extension = group.extension;
  peer.large = group.large;
  peer.pins = group.pins;
  peer.start = std::max(peer.start, from_seconds(kUsualStartSeconds.low));
  if (group.watch)
    peer.watch = static_cast<uint32_t>(draw({group.watch->low, group.watch->high + 1}, random));
  return peer;
}

void add_peers(const Scenario& scenario, Cast& cast, Random& random) {
  Random consents{~scenario.seed};  // so that all else is the same with any share
  for (GroupIndex index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    uint32_t number = 0;
    for (const RegionIndex region : deal_to_regions(group)) {
      PeerSpec& peer = cast.peers.emplace_back(draw_peer(group, random));
      peer.name = fmt::format("{}-{}", group.name, number++);
      peer.group = index;
      if (consents.chance(group.consent)) peer.pod = group.pod;
      peer.region = region;
    }
  }
  for (PeerIndex door = 0; door < std::min(kDoors, scenario.groups.front().count); ++door) {
    cast.doors.push_back(door);
    cast.peers[door].door = true;
    cast.peers[door].nat = Nat::none;
    cast.peers[door].start = door * kDoorGap;
  }
}

void draw_real_line(const Group& group, PeerSpec& peer, Random& random) {
  peer.link.loss_burst = draw(group.loss_burst, random);
  peer.link.burst_bytes = 1000 * draw(group.burst_kb, random);
  peer.link.mtu = static_cast<uint32_t>(draw(group.mtu, random));
  peer.cap = group.cap;
  peer.fixed_cap = Rate::from_kbps(draw(group.cap_kbps, random));
  peer.stall = from_ms(draw(group.stall_ms, random));
  peer.stall_every = from_seconds(draw(group.stall_every_s, random));
  peer.hiccup = from_ms(draw(group.hiccup_ms, random));
}

// Each site has the line that its first peer drew.
void add_sites(Range size, std::span<const PeerIndex> peers, Cast& cast, Random& random) {
  while (!peers.empty()) {
    const auto drawn = static_cast<size_t>(draw({std::floor(size.low), std::floor(size.high) + 1}, random));
    const auto site = peers.first(std::min(drawn, peers.size()));
    peers = peers.subspan(site.size());
    if (site.size() == 1) continue;
    for (const PeerIndex peer : site) {
      cast.peers[peer].site = static_cast<SiteIndex>(cast.sites.size());
      cast.peers[peer].link = cast.peers[site.front()].link;
    }
    cast.sites.emplace_back(site.begin(), site.end());
  }
}

void add_real_lines(const Scenario& scenario, Cast& cast, Random& random) {
  std::map<std::pair<GroupIndex, RegionIndex>, std::vector<PeerIndex>> colleagues;
  for (PeerIndex index = 0; index < cast.peers.size(); ++index) {
    PeerSpec& peer = cast.peers[index];
    draw_real_line(scenario.groups[peer.group], peer, random);
    if (!peer.door) colleagues[{peer.group, peer.region}].push_back(index);
  }
  for (const auto& [where, peers] : colleagues)
    add_sites(scenario.groups[where.first].site, peers, cast, random);
}

void add_wall_clocks(const Scenario& scenario, Cast& cast) {
  Random random{scenario.seed ^ kWallClockDraws};
  for (PeerSpec& peer : cast.peers) {
    const Group& group = scenario.groups[peer.group];
    if (group.wall_error_ms) peer.clock.wall_error = from_ms(draw(*group.wall_error_ms, random));
    peer.clock.slew_ppm = draw(group.slew_ppm, random);
  }
}

void add_clumps(const Scenario& scenario, Cast& cast) {
  Random random{scenario.seed ^ kClumpDraws};
  for (PeerSpec& peer : cast.peers) peer.clump = from_ms(draw(scenario.groups[peer.group].clump_ms, random));
}

void add_jitter(const Scenario& scenario, Cast& cast) {
  Random random{scenario.seed ^ kJitterDraws};
  for (PeerSpec& peer : cast.peers)
    peer.jitter = from_ms(draw(scenario.groups[peer.group].jitter_ms, random));
}

Camera draw_camera(const CameraSpec& spec, PeerIndex peer, Random& random) {
  const Rate max = Rate::from_kbps(draw(spec.max_kbps, random));
  Camera camera{.peer = peer,
                .rates = {std::min(max, Rate::from_kbps(draw(spec.min_kbps, random))), max},
                .fps = draw(spec.fps, random),
                .trace = spec.traces[random.below(spec.traces.size())],
                .start = from_seconds(draw(spec.start_s, random)),
                .stop = from_seconds(draw(spec.stop_s, random))};
  camera.thumbnail = Rate::from_kbps(spec.thumbnail_kbps);
  camera.trace_start = random.below(camera.trace->frames.size());
  return camera;
}

// False if the selector matches nobody.
bool add_cameras(const CameraSpec& spec, Cast& cast, Random& random, Random& habits) {
  std::vector<PeerIndex> not_sources;
  for (PeerIndex peer = 0; peer < cast.peers.size(); ++peer) {
    if (!cast.peers[peer].camera) not_sources.push_back(peer);
  }
  const std::vector<PeerIndex> chosen = select_peers(spec.who, cast, not_sources, random, {});
  const std::vector<uint32_t> turn_to_talk = permutation(chosen.size(), random);
  for (size_t i = 0; i < chosen.size(); ++i) {
    cast.peers[chosen[i]].camera = static_cast<CameraIndex>(cast.cameras.size());
    Camera& camera = cast.cameras.emplace_back(draw_camera(spec, chosen[i], random));
    camera.talking = turn_to_talk[i] < spec.talking;
    camera.lag = from_ms(draw(spec.lag_ms, habits));
    camera.overshoot = draw(spec.overshoot, habits);
    camera.limits_frame_size = spec.limits_frame_size;
  }
  return !chosen.empty();
}

Result<> check_selectors(const Scenario& scenario, const Cast& cast) {
  const auto matches_nobody = [&](const Selector& who) {
    return std::ranges::none_of(cast.peers, [&](const PeerSpec& peer) { return matches(who, peer); });
  };
  if (scenario.sent_file && matches_nobody(scenario.sent_file->from))
    return fail("{}: file.from: matches nobody", scenario.file);
  for (const ScenarioEvent& event : scenario.events) {
    if (matches_nobody(event.who))
      return fail("{}: event[{}].who: matches nobody", scenario.file, event.entry);
    const Cut* cut = std::get_if<Cut>(&event.action);
    if (cut && cut->from && matches_nobody(*cut->from)) {
      return fail("{}: event[{}].from: matches nobody", scenario.file, event.entry);
    }
  }
  return {};
}

}  // namespace

Result<Cast> draw_cast(const Scenario& scenario) {
  Random random{scenario.seed};
  Cast cast;
  add_peers(scenario, cast, random);
  add_wall_clocks(scenario, cast);
  add_clumps(scenario, cast);
  add_jitter(scenario, cast);
  Random real_lines{scenario.seed ^ kRealLineDraws};
  add_real_lines(scenario, cast, real_lines);
  for (size_t i = 0; i < scenario.cameras.size(); ++i) {
    if (!add_cameras(scenario.cameras[i], cast, random, real_lines)) {
      return fail("{}: camera[{}].who: matches nobody who is not a source already", scenario.file, i + 1);
    }
  }
  const std::vector<uint32_t> ranks = permutation(cast.cameras.size(), random);
  for (size_t i = 0; i < ranks.size(); ++i) cast.cameras[i].rank = ranks[i];
  return check_selectors(scenario, cast).map([&] { return std::move(cast); });
}

}  // namespace tidemesh::lab
