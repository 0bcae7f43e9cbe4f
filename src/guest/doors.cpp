#include "guest/doors.h"

#include <cmath>
#include <map>

#include "base/algorithms.h"

namespace tidemesh::guest {
namespace {

constexpr size_t kNearDoors = 4;
constexpr size_t kDoors = 10;
constexpr size_t kFrontDoors = 3;

bool is_door(const Mesh& mesh, Peer peer) {
  return mesh.member(peer).reach <= Reach::open && !mesh.addresses(peer).empty();
}

Door door_of(const Mesh& mesh, Peer peer) {
  const std::span<const Address> addresses = mesh.addresses(peer);
  return {mesh.member(peer).run, {addresses.begin(), addresses.end()}};
}

}  // namespace

std::vector<Door> draw_doors(const Mesh& mesh, Random& random) {
  std::vector<Door> doors;
  const auto draw = [&](std::span<const Peer> peers, size_t up_to) {
    std::vector<std::pair<double, Peer>> ranked;
    for (const Peer peer : peers) {
      const Member& member = mesh.member(peer);
      if (!is_door(mesh, peer) || contains(doors, member.run, &Door::run)) continue;
      ranked.emplace_back(-std::log1p(-random.unit()) / std::max(member.strength.kbps(), 1.0), peer);
    }
    std::ranges::sort(ranked);
    for (size_t i = 0; i < ranked.size() && doors.size() < up_to; ++i)
      doors.push_back(door_of(mesh, ranked[i].second));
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
      return is_door(mesh, peer) && hosted.contains(mesh.member(peer).run) == hosts;
    });
    std::ranges::sort(open, std::greater{}, [&](Peer peer) {
      const Member& member = mesh.member(peer);
      return std::pair{std::max(member.strength.kbps(), 1.0) / (hosts ? hosted.at(member.run) : 1),
                       member.id};
    });
    for (size_t i = 0; i < std::min(open.size(), kFrontDoors); ++i) doors.push_back(door_of(mesh, open[i]));
  }
  return doors;
}

}  // namespace tidemesh::guest
