#pragma once

#include <algorithm>
#include <array>

#include "base/frame.h"
#include "control/fair_rate.h"

// A camera at its floor still costs each viewer a signature and a datagram for every frame. So a target goes
// on below the floor, as a *level*, and what it lacks there is taken in frames a second. A level makes the
// load that a camera at that rate would, so the fair rate needs no second rule. See journal/frame-rate.md.
namespace tidemesh {

// Each leaves out every third, every second or two in three of a camera's usual 30.
inline constexpr std::array<uint8_t, 4> kFrameRates{30, 20, 15, 10};

inline Rate level_at(uint8_t per_second, Rate floor) {
  // A low floor has less room below it than its frames cost.
  const Rate of_frames = std::min(with_overhead(Rate{}), floor * 0.8);
  return floor - of_frames * (1 - static_cast<double>(per_second) / kFrameRates.front());
}

inline RateRange levels_of(RateRange range) { return {level_at(kFrameRates.back(), range.min), range.max}; }

// The one whose level is nearest.
inline uint8_t frame_rate_at(Rate level, Rate floor) {
  return std::ranges::min(kFrameRates, {},
                          [&](uint8_t each) { return std::abs((level_at(each, floor) - level).kbps()); });
}

}  // namespace tidemesh
