#pragma once

#include <set>

#include "guest/messages.h"
#include "mesh/mesh.h"

// The other nodes that a host tells a guest of.
namespace tidemesh::guest {

// Only if this node is behind a NAT. Its guests need to know who passes checks on now, should their addresses
// change.
std::optional<Door> own_door(const Mesh& mesh);

// Nothing if a guest cannot reach that member. Those behind cone NATs are of no use to one that is
// `open_only`.
std::optional<Door> door_of(const Mesh& mesh, Peer peer, bool open_only = false);

// Some that are near this node, which let a guest close in on its own region, and some from anywhere, drawn
// by their upload.
std::vector<Door> draw_doors(const Mesh& mesh, Random& random, bool open_only = false);

// Only the near ones.
inline constexpr size_t kNearDoors = 3;
std::vector<Door> draw_near_doors(const Mesh& mesh, Random& random, bool open_only);
// Those, and strong ones from further away.
std::vector<Door> draw_doors_with_room(const Mesh& mesh, Random& random, bool open_only);

// Members that have the same nearest open member, and are about as far from this node, are in one place.
using Place = std::pair<RunTag, int64_t>;
// Whatever is near a guest is about as far from this node as the guest is. Draws one member from each of a
// few such places that are not yet among the `named`, and adds those.
std::vector<Door> draw_doors_around(const Mesh& mesh, Random& random, Duration guests_rtt, bool open_only,
                                    std::set<Place>& named);

// For those who are not admitted. Every node names the same few, so asking again or elsewhere tells no more
// than an invitation does. They change only as those who are admitted fill them.
std::vector<Door> front_doors(const Mesh& mesh, std::span<const GuestMember> quiet_guests);

}  // namespace tidemesh::guest
