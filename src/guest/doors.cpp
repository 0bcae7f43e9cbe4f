#include "guest/doors.h"

#include <cmath>
#include <map>

#include "base/algorithms.h"

namespace tidemesh::guest {
namespace {

constexpr size_t kNearDoors = 4;
constexpr size_t kDoors = 10;
constexpr size_t kFrontDoors = 3;

// One may have died.
constexpr size_t kMostVia = 2;

bool is_open(const Mesh& mesh, Peer peer) {
  return mesh.member(peer).reach <= Reach::open && !mesh.addresses(peer).empty();
}

// This node, if it can do it, and then the member's anchors.
std::vector<Address> introducers_of(const Mesh& mesh, Peer peer) {
  std::vector<Address> via;
  if (mesh.self().reach == Reach::open && mesh.has_link(peer) && mesh.seen_at())
    via.push_back(*mesh.seen_at());
  for (const RunTag run : mesh.member(peer).anchors) {
    const std::optional<Peer> anchor = mesh.find(run);
    if (anchor && is_open(mesh, *anchor) && via.size() < kMostVia)
      via.push_back(mesh.addresses(*anchor).front());
  }
  return via;
}

}  // namespace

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
  const auto draw = [&](std::span<const Peer> peers, size_t up_to) {
    std::vector<std::pair<double, Peer>> ranked;
    for (const Peer peer : peers) {
      const Member& member = mesh.member(peer);
      if (contains(doors, member.run, &Door::run)) continue;
      ranked.emplace_back(-std::log1p(-random.unit()) / std::max(member.strength.kbps(), 1.0), peer);
    }
    std::ranges::sort(ranked);
    for (size_t i = 0; i < ranked.size() && doors.size() < up_to; ++i) {
      if (std::optional<Door> door = door_of(mesh, ranked[i].second, open_only))
        doors.push_back(std::move(*door));
    }
  };
  draw(mesh.neighbours(), kNearDoors);
  draw(mesh.members(), kDoors);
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
