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
  cut_off,
  was_interrupted,
  not_now,
  unavailable,
  microphone_on,
  microphone_off,
  muted,
  unmuted,
  hand_up,
  hand_down,
  recorded,
  captioned,
  in_group,
  in_main_room,
  interpreting,
  keys,
  vote_open,
  vote_closed,
  vote_changed,
  vote_choose,
  no_vote,
  vote_has_no_keys,
  no_such_choice,
  vote_failed,
  vote_uncounted,
  vote_has_few_copies,
  vote_pending,
  voted,
  digit_one,  // and the other digits after it
};
constexpr Prompt digit_prompt(int digit) {
  return static_cast<Prompt>(static_cast<int>(Prompt::digit_one) + digit - 1);
}

// Nothing cuts these short, or takes their place.
constexpr bool must_be_heard(Prompt prompt) {
  return prompt == Prompt::recorded || prompt == Prompt::captioned || prompt == Prompt::vote_changed ||
         prompt == Prompt::vote_failed || prompt == Prompt::vote_pending ||
         prompt == Prompt::vote_uncounted || prompt == Prompt::in_group || prompt == Prompt::in_main_room ||
         prompt == Prompt::interpreting;
}

// Their sound, at each sample rate that a line may have.
using Prompts = std::map<std::pair<Prompt, int>, std::vector<float>>;

// Has espeak-ng speak each, in these languages one after the other: "en" or "es".
Result<Prompts> speak_prompts(const std::vector<std::string>& languages);

}  // namespace tidemesh::phone
