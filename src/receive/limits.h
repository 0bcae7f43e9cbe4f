#pragma once

#include <cstddef>
#include <cstdint>

// What the layout of the media records leaves room for.
namespace tidemesh {

// A record whose first byte is lower belongs to routing.
inline constexpr uint8_t kFirstRelayRecord = 0x40;

// The most subscribers that one relay serves with one symbol: their seats must fit beside the largest.
inline constexpr size_t kMaxGroupSize = 42;

// The seats that a mix can name.
inline constexpr size_t kMaxGuardedStreams = 64;

}  // namespace tidemesh
