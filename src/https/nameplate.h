#pragma once

#include "wire/invitation.h"
#include "wire/keys.h"

// A web door says which member it is, in a field of its answer to every request for a WebSocket. The member
// signs the door's name, and only those who have the invitation can read it.
namespace tidemesh::https {

inline constexpr const char* kNameplateField = "Tidemesh-Door";

std::string write_nameplate(const Seed& secret, const DoorName& door, const Identity& keeper,
                            const Key& nonce);
std::optional<PeerId> read_nameplate(const Seed& secret, const DoorName& door, std::string_view text);

}  // namespace tidemesh::https
