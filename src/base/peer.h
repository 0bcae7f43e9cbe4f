#pragma once

#include <cstddef>
#include <cstdint>

namespace tidemesh {

// This node's own handle for one run of another member: small and dense, so that tables can be vectors.
// It is reused only after MeshEvent::Kind::gone has been polled for it.
enum class Peer : uint16_t {};
constexpr size_t index(Peer peer) { return static_cast<size_t>(peer); }

}  // namespace tidemesh
