#pragma once

#include <cstddef>
#include <cstdint>

// What the layout of the media records leaves room for.
namespace tidemesh {

// A record whose first byte is lower belongs to routing.
inline constexpr uint8_t kFirstRelayRecord = 0x40;
// This and the next: see relay/fragments.h.
inline constexpr uint8_t kFragmentRecord = 0x54;
// The first bytes of payloads that are not made of records. A symbol can begin with any from 0x80 up.
inline constexpr uint8_t kFileRecord = 0x5d;
inline constexpr uint8_t kSiteReportRecord = 0x5e;
inline constexpr uint8_t kProbeRecord = 0x5f;

// The most subscribers that one relay serves with one symbol.
inline constexpr size_t kMaxGroupSize = 42;

// The seats that a mix can name.
inline constexpr size_t kMaxGuardedStreams = 64;

}  // namespace tidemesh
