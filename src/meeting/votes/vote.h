#pragma once

#include <optional>
#include <string>
#include <vector>

#include "meeting/votes/kinds.h"

namespace tidemesh::meeting {

// A vote as one person sees it. docs/votes.md says what each field means.
struct Vote {
  struct Own {
    enum class State : uint8_t { saving, counted, late, removed };
    uint8_t choice = 0;
    uint64_t revision = 0;
    State state = State::saving;
    bool is_final = false;                 // it has been changed as often as it may
    std::optional<uint8_t> late_choice{};  // of a change that did not count
    std::optional<size_t> copies{};        // at other members, if those are fewer than three

    bool is_lost() const { return state == State::late || state == State::removed || late_choice; }
    bool operator==(const Own&) const = default;
  };

  EntryId id = 0;
  std::string question;
  std::vector<std::string> choices;
  Date asked = 0;
  std::optional<Date> closed{};
  std::vector<size_t> counts{};
  size_t struck = 0;       // voters whom a removal leaves out
  size_t since_close = 0;  // of a close that names no ballots: voters who count, and whom its chair lacked
  size_t late = 0;         // voters whose last choice does not count
  OutOfReach out_of_reach{};
  std::vector<std::vector<size_t>> disputed{};  // the counts of other closes
  bool is_void = false;                         // a dismissal has undone the question or its close
  bool is_unchecked = false;  // the counts are the chair's, since some of what the close names is not here
  bool is_withheld = false;   // some ballots are of a call that this node was not in
  std::optional<Own> own{};

  bool operator==(const Vote&) const = default;
};

}  // namespace tidemesh::meeting
