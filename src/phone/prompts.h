#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidemesh::phone {

// All that is ever said to a caller.
enum class Prompt : uint8_t {
  ask_pin,
  wrong_pin,
  no_entry,
  please_hold,
  waiting,
  locked,
  full,
  admitted,
  back,
  removed,
  interrupted,
  unavailable,
  microphone_on,
  microphone_off,
  muted,
  unmuted,
  hand_up,
  hand_down,
  recorded,
  keys,
};

// Their sound, at each sample rate that a line may have.
using Prompts = std::map<std::pair<Prompt, int>, std::vector<float>>;

// Has espeak-ng speak each, in these languages one after the other: "en" or "es".
Result<Prompts> speak_prompts(const std::vector<std::string>& languages);

}  // namespace tidemesh::phone
