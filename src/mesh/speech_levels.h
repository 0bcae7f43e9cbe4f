#pragma once

#include <vector>

#include "base/frame.h"
#include "wire/keys.h"

namespace tidemesh {

struct SpeechLevel {
  RunTag speaker{};
  AudioLevel level = kSilentLevel;
};

// Who is sending speech at one node: its own person, and its guests. Only a meeting with many open
// microphones has these.
struct SpeechLevels {
  static constexpr Duration kSpacing = 100ms;  // at least
  static constexpr Duration kRepeatEvery = 1s;

  RunTag origin{};
  uint32_t version = 0;
  std::vector<SpeechLevel> voices;
  Signature signature{};
};

}  // namespace tidemesh
