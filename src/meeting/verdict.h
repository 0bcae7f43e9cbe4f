#pragma once

#include <vector>

#include "base/time.h"
#include "meeting/kinds.h"

namespace tidemesh::meeting {

// What a user can ask for.
enum class Matter : uint8_t { chat, attendance, votes, transcript, people };

// A node that is not here.
struct Silent {
  PeerId id;
  std::string name;  // if it is known
  Date last_sign = 0;

  bool operator==(const Silent&) const = default;
};

// Whether an answer has all that was saved before the question, or before `as_of`.
struct Verdict {
  static constexpr Duration kLongestWait = 10s;

  enum class Kind : uint8_t {
    whole,
    but_for_silent,  // it has all that is within reach, but no majority of the keepers is
    partial,
  };
  Kind kind = Kind::partial;
  std::string why{};             // for a person. In a whole one it is only a note.
  std::vector<Silent> silent{};  // the keepers who are not here, unless it is whole
  // Only in a whole one, once the keepers have gone: when their call ended, by the members' date.
  std::optional<Date> as_of{};
  // It leaves out calls that the reader was not in, since no chair has admitted them.
  bool covers_own_calls = false;

  bool is_whole() const { return kind == Kind::whole; }
};

}  // namespace tidemesh::meeting
