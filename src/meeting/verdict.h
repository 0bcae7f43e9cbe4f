#pragma once

#include <vector>

#include "base/time.h"
#include "meeting/kinds.h"

namespace tidemesh::meeting {

// What a user can ask for.
enum class Matter : uint8_t { chat, attendance, votes, transcript, people };

// A node that may have taken what nobody within reach has.
struct Silent {
  PeerId id;
  std::string name;  // if it is known
  Date last_sign = 0;

  bool operator==(const Silent&) const = default;
};

// Whether an answer has all that any known run took before the question.
struct Verdict {
  static constexpr Duration kLongestWait = 10s;

  enum class Kind : uint8_t {
    whole,
    but_for_silent,  // it has all that is within reach. To be alone is one case of that.
    partial,
  };
  Kind kind = Kind::partial;
  std::string why{};             // for a person, unless it is whole
  std::vector<Silent> silent{};  // the latest first
  // Though some are silent, at least as many are here, and they cannot all have missed a call.
  bool has_most = false;
  // It leaves out calls that the reader was not in, since no chair has admitted them.
  bool covers_own_calls = false;

  bool is_whole() const { return kind == Kind::whole; }
};

}  // namespace tidemesh::meeting
