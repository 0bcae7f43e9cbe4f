#pragma once

#include "meeting/fields.h"
#include "meeting/kinds.h"

// What a node notes of its own folder. These are on its disk only.
namespace tidemesh::meeting {

// That run has written to this folder.
struct RanHere {
  RunTag run{};
  uint64_t damaged_bytes = 0;      // of the history, when it began
  std::optional<uint64_t> home{};  // as in Config

  bool was_elsewhere(uint64_t here) const { return here != 0 && home.value_or(0) != 0 && home != here; }
  static void fields(auto& code, auto& m) { code(m.run, m.damaged_bytes, m.home); }
};

// How many bytes of each file belong to no record. Zero for a file that a crash has only torn.
struct Damage {
  uint64_t of_log = 0;
  uint64_t of_history = 0;

  bool operator==(const Damage&) const = default;
};

// What this folder is good for.
struct Condition {
  enum class State : uint8_t {
    sound,    // it has founded the meeting, or has had all that was saved
    empty,    // it began with nothing, and has yet to
    damaged,  // it has lost something, and has yet to
    copied,   // it was sound, but its original may have gone on
  };
  State state = State::sound;
  Damage made_good{};
  std::optional<Date> since{};  // earlier versions wrote it, and it means nothing now

  bool operator==(const Condition&) const = default;
  static void fields(auto& code, auto& m) {
    code(m.state, m.made_good.of_log, m.made_good.of_history, m.since);
    code.require(m.state <= State::copied);
  }
};

}  // namespace tidemesh::meeting
