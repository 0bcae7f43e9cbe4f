#pragma once

#include "wire/keys.h"

namespace tidemesh {

// The person whom a client of the local API brings in under that key.
inline Identity local_guest_identity(const Seed& key) {
  return Identity{derive_key(key, "tidemesh 1 local guest")};
}

}  // namespace tidemesh
