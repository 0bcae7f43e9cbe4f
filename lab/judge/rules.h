#pragma once

#include <cstdint>

#include "base/time.h"

// Every number in docs/promises.md. None is tuned: they are the terms that were agreed.
namespace tidemesh::lab::rules {

// How long before a pair's frames are scored.
inline constexpr Duration kAfterStart = 3s;
inline constexpr Duration kAfterRejoining = 2s;
inline constexpr Duration kAfterWatching = 1s;  // or after the camera starts
inline constexpr Duration kAfterMoving = 3s;    // into a working group, or back
// By then the order has reached both, and nothing passes between two rooms.
inline constexpr Duration kApartAfter = 2s;

// Enough capacity.
inline constexpr double kFloorShareOfDeadline = 0.6;
inline constexpr double kMostHopLoss = 0.05;
inline constexpr double kDownlinkMargin = 1.5;
inline constexpr double kUploadMargin = 2;

// Promise 3.
inline constexpr Duration kGrace = 2s;
inline constexpr Duration kGraceAfterSet = 5s;
inline constexpr Duration kRecoveryWindow = 2s;
inline constexpr uint64_t kLeastFrames = 300;
inline constexpr uint64_t kOnTimePercent = 98;

// Promise 4.
inline constexpr Duration kCapWindow = 1s;
inline constexpr Duration kAfterToldCap = 1s;
inline constexpr Duration kAfterUntoldCap = 10s;
inline constexpr Duration kSteadyAfter = 10s;
inline constexpr double kSteadyWithin = 0.05;

// Figures.
inline constexpr uint64_t kServedBytesPercent = 95;
inline constexpr double kFullRateShare = 0.95;
inline constexpr Duration kMissedDelay = 1s;
inline constexpr Duration kSearchStep = 100ms;
inline constexpr Duration kQuietForSettling = 15s;
inline constexpr uint64_t kJoinedPercent = 90;
inline constexpr Duration kNeverJoined = 1000s;
inline constexpr Duration kMostLabLag = 10ms;

}  // namespace tidemesh::lab::rules
