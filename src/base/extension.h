#pragma once

#include "base/time.h"

// A far partner's extension: what they have chosen to add to the meeting's deadline, each way, for the hop
// between their page and their host. See docs/far-partners.md.
namespace tidemesh {

inline constexpr Duration kExtensionStep = 10ms;
// It travels in a frame's capture lead, which holds 1 s.
inline constexpr Duration kLongestExtension = 800ms;

}  // namespace tidemesh
