#include "guest/doors.h"

#include <cmath>
#include <map>
#include <ranges>

#include "base/algorithms.h"

namespace tidemesh::guest {
namespace {

constexpr size_t kDoors = 6;
constexpr size_t kDoorsAround = 4;
constexpr size_t kFrontDoors = 3;
constexpr ptrdiff_t kEnoughHosts = 2;

// A draw looks at no more members than this. It misses a town that has 3% of them once in fifty times.
constexpr size_t kSample = 128;
// A member is drawn e times less often for each of these that it is from where it is looked for.
constexpr Duration kDistancePerE = 6ms;
// By how much a guest's last mile lengthens a round trip more than a good host's: usually, on a mobile
// network, and at the extremes.
constexpr Duration kUsualLastMile = 8ms;
constexpr Duration kMobileLastMile = 32ms;
constexpr Duration kShortestLastMile = -15ms;
constexpr Duration kLongestLastMile = 50ms;
// A member that is nearer to this node than this could not be enough nearer to a guest.
constexpr Duration kSameTown = 14ms;

// Where the nearest are full, distance counts for so many times less.
constexpr int kFurtherForRoom = 5;
constexpr Duration kUntimed = 80ms;

// One may have died.
constexpr size_t kMostVia = 2;
constexpr Duration kFurthestIntroducer = 90ms;

bool is_open(const Mesh& mesh, Peer peer) {
  return mesh.member(peer).reach <= Reach::open && !mesh.addresses(peer).empty();
}

void add_anchors(const Mesh& mesh, const Member& member, std::vector<Address>& via) {
  for (const RunTag run : member.anchors) {
    const std::optional<Peer> anchor = mesh.find(run);
    if (anchor && is_open(mesh, *anchor) && via.size() < kMostVia)
      via.push_back(mesh.addresses(*anchor).front());
  }
}

// This node, if it can do it, and then the member's anchors.
std::vector<Address> introducers_of(const Mesh& mesh, Peer peer) {
  std::vector<Address> via;
  if (mesh.self().reach == Reach::open && mesh.has_link(peer) && mesh.seen_at())
    via.push_back(*mesh.seen_at());
  add_anchors(mesh, mesh.member(peer), via);
  return via;
}

// Anchors are near, and so may go together, just when the guests of other hosts come and need lanes.
std::optional<Peer> far_introducer(const Mesh& mesh) {
  std::optional<Peer> furthest;
  for (const Peer peer : mesh.linked()) {
    const Duration rtt = mesh.link(peer).base_rtt;
    if (rtt < kFurthestIntroducer && is_open(mesh, peer) &&
        (!furthest || rtt > mesh.link(*furthest).base_rtt))
      furthest = peer;
  }
  return furthest;
}

std::vector<Peer> sample_members(const Mesh& mesh, Random& random) {
  const std::span<const Peer> members = mesh.members();
  if (members.size() <= 2 * kSample) return {members.begin(), members.end()};
  std::vector<Peer> sample(kSample);
  for (Peer& peer : sample) peer = members[random.below(members.size())];
  return sample;
}

// In a random order, in which the strong tend to come first, and those that are least `off` their mark.
std::vector<Peer> shuffle_by_merit(const Mesh& mesh, Random& random, std::span<const Peer> peers,
                                   const auto& off) {
  std::vector<std::pair<double, Peer>> ranked;
  for (const Peer peer : peers) {
    if (mesh.is_suspected(peer)) continue;
    const double draw = -std::log1p(-random.unit()) / std::max(mesh.member(peer).strength.kbps(), 1.0);
    ranked.emplace_back(std::log(draw) + to_ms(off(peer)) / to_ms(kDistancePerE), peer);
  }
  std::ranges::sort(ranked);
  // The others are of use only where these are few: as witnesses, and to hear of more.
  const auto takes_guests = [&](const auto& each) { return mesh.member(each.second).takes_guests; };
  const auto others = std::ranges::stable_partition(ranked, takes_guests).begin();
  if (others - ranked.begin() >= kEnoughHosts) ranked.erase(others, ranked.end());
  const auto order = ranked | std::views::values;
  return {order.begin(), order.end()};
}

void add_doors(const Mesh& mesh, std::span<const Peer> peers, bool open_only, size_t up_to,
               std::vector<Door>& doors) {
  for (const Peer peer : peers) {
    if (doors.size() >= up_to) return;
    if (contains(doors, mesh.member(peer).run, &Door::run)) continue;
    if (std::optional<Door> door = door_of(mesh, peer, open_only)) doors.push_back(std::move(*door));
  }
}

std::vector<Peer> shuffle_near(const Mesh& mesh, Random& random) {
  std::vector<Peer> near{mesh.neighbours().begin(), mesh.neighbours().end()};
  for (const RunTag run : mesh.self().anchors) {
    const std::optional<Peer> anchor = mesh.find(run);
    if (anchor && mesh.link(*anchor).up && !contains(near, *anchor)) near.push_back(*anchor);
  }
  return shuffle_by_merit(mesh, random, near, [&](Peer peer) { return mesh.link(peer).base_rtt; });
}

Place place_of(const Mesh& mesh, Peer peer, Duration rtt) {
  const Member& member = mesh.member(peer);
  return {is_open(mesh, peer) || member.anchors.empty() ? member.run : member.anchors.front(), rtt / 30ms};
}

}  // namespace

std::optional<Door> own_door(const Mesh& mesh) {
  if (mesh.self().reach != Reach::cone || !mesh.seen_at()) return std::nullopt;
  Door door{mesh.self().run, {*mesh.seen_at()}};
  add_anchors(mesh, mesh.self(), door.via);
  if (door.via.empty()) return std::nullopt;
  if (const std::optional<Peer> far = far_introducer(mesh);
      far && !contains(door.via, mesh.addresses(*far).front()))
    door.via.push_back(mesh.addresses(*far).front());
  return door;
}

std::optional<Door> door_of(const Mesh& mesh, Peer peer, bool open_only) {
  const std::span<const Address> addresses = mesh.addresses(peer);
  Door door{mesh.member(peer).run, {addresses.begin(), addresses.end()}};
  if (is_open(mesh, peer)) return door;
  if (open_only || mesh.reach(peer) != Reach::cone || addresses.empty()) return std::nullopt;
  // Those on its own LAN mean something else on the guest's.
  std::erase_if(door.addresses,
                [&](const Address& each) { return each.is_private() && each != addresses.front(); });
  door.via = introducers_of(mesh, peer);
  return door.via.empty() ? std::nullopt : std::optional{std::move(door)};
}

std::vector<Door> draw_doors(const Mesh& mesh, Random& random, bool open_only) {
  std::vector<Door> doors;
  const std::vector<Peer> near = shuffle_near(mesh, random);
  // A newcomer cannot yet know whether it needs an open one.
  add_doors(mesh, near, true, 1, doors);
  add_doors(mesh, near, open_only, 1 + kNearDoors, doors);
  const auto anywhere = [](Peer) { return Duration{}; };
  add_doors(mesh, shuffle_by_merit(mesh, random, sample_members(mesh, random), anywhere), open_only, kDoors,
            doors);
  return doors;
}

std::vector<Door> draw_near_doors(const Mesh& mesh, Random& random, bool open_only) {
  std::vector<Door> doors;
  add_doors(mesh, shuffle_near(mesh, random), open_only, kNearDoors, doors);
  return doors;
}

std::vector<Door> draw_doors_with_room(const Mesh& mesh, Random& random, bool open_only) {
  std::vector<Door> doors = draw_near_doors(mesh, random, open_only);
  const auto off = [&](Peer peer) { return mesh.likely_rtt(peer).value_or(kUntimed) / kFurtherForRoom; };
  add_doors(mesh, shuffle_by_merit(mesh, random, sample_members(mesh, random), off), open_only, kDoors,
            doors);
  return doors;
}

std::vector<Door> draw_doors_around(const Mesh& mesh, Random& random, Duration guests_rtt, bool open_only,
                                    std::set<Place>& named) {
  // Were the guest in that member's town. One that has not been timed may be anywhere.
  const auto last_mile = [&](Peer peer) {
    return guests_rtt - mesh.likely_rtt(peer).value_or(guests_rtt - kLongestLastMile);
  };
  std::vector<Peer> peers = sample_members(mesh, random);
  std::erase_if(peers, [&](Peer peer) {
    return last_mile(peer) < kShortestLastMile || last_mile(peer) > kLongestLastMile ||
           mesh.likely_rtt(peer).value_or(kSameTown) < kSameTown;
  });
  const auto off = [&](Peer peer) {
    return std::min(std::chrono::abs(last_mile(peer) - kUsualLastMile),
                    std::chrono::abs(last_mile(peer) - kMobileLastMile));
  };
  std::vector<Door> doors;
  for (const Peer peer : shuffle_by_merit(mesh, random, peers, off)) {
    // A neighbour that was named before the guest knew of its NAT does not stand for an open member.
    const Place place =
        open_only ? Place{mesh.member(peer).run, -1} : place_of(mesh, peer, guests_rtt - last_mile(peer));
    std::optional<Door> door = named.contains(place) ? std::nullopt : door_of(mesh, peer, open_only);
    if (!door) continue;
    named.insert(place);
    doors.push_back(std::move(*door));
    if (doors.size() == kDoorsAround) break;
  }
  return doors;
}

std::vector<Door> front_doors(const Mesh& mesh, std::span<const GuestMember> quiet_guests) {
  std::map<RunTag, double> hosted;
  for (const GuestMember& guest : mesh.guests()) ++hosted[guest.host];
  for (const GuestMember& guest : quiet_guests) ++hosted[guest.host];
  std::vector<Door> doors;
  // Those with no guests may take none, and those with some may be full, so it takes both kinds.
  for (const bool hosts : {false, true}) {
    std::vector<Peer> open;
    std::ranges::copy_if(mesh.members(), std::back_inserter(open), [&](Peer peer) {
      return is_open(mesh, peer) && hosted.contains(mesh.member(peer).run) == hosts;
    });
    std::ranges::sort(open, std::greater{}, [&](Peer peer) {
      const Member& member = mesh.member(peer);
      return std::pair{std::max(member.strength.kbps(), 1.0) / (hosts ? hosted.at(member.run) : 1),
                       member.id};
    });
    for (size_t i = 0; i < std::min(open.size(), kFrontDoors); ++i) doors.push_back(*door_of(mesh, open[i]));
  }
  return doors;
}

}  // namespace tidemesh::guest
