#pragma once

#include <optional>
#include <string>
#include <vector>

#include "meeting/kinds.h"

namespace tidemesh::meeting {

// A vote as one person sees it. docs/votes.md says what each field means.
struct Vote {
  struct Own {
    enum class State : uint8_t { saving, counted, late };
    uint8_t choice = 0;
    uint64_t revision = 0;
    State state = State::saving;
    bool is_final = false;  // it has been changed as often as it may

    bool operator==(const Own&) const = default;
  };

  EntryId id = 0;
  std::string question;
  std::vector<std::string> choices;
  Date asked = 0;
  std::optional<Date> closed{};
  std::vector<size_t> counts{};
  size_t struck = 0;       // voters whom a removal leaves out
  size_t since_close = 0;  // voters whose ballots were cast in time, and had yet to reach the chair
  std::optional<Own> own{};

  bool operator==(const Vote&) const = default;
};

}  // namespace tidemesh::meeting
