#pragma once

#include "keepers/block.h"

// Who the keepers should be. A poor choice can leave a call without a majority, but makes no answer wrong.
namespace tidemesh::keepers {

// How likely a node is to be in the next call.
enum class Rank : uint8_t {
  removed,
  newcomer,
  regular,  // it was in an earlier call too
  relay,
  chair,
};

struct Candidate {
  Keeper keeper;
  Rank rank = Rank::newcomer;
  bool is_present = false;
};

// `keepers` are the present list, and `others` are nodes that have caught up, the best first. Those who are
// present are a majority of the result, or else it is the present list.
Keepers choose(std::span<const Candidate> keepers, std::span<const Candidate> others);

}  // namespace tidemesh::keepers
