#pragma once

#include <optional>
#include <variant>

#include "base/bytes.h"
#include "mesh/peer.h"

// The rivals' control records. Symbols and requests for repair are those of src/relay.
namespace tidemesh::lab {

inline constexpr uint8_t kNoDepth = UINT8_MAX;

// Child to parent, repeated every second: be my parent number `slot`.
struct Adopt {
  StreamId stream{};
  uint8_t slot = 0;
  uint8_t above_depth = kNoDepth;  // only if you are nearer to the source than this, so that no loop forms
};

// The parent's answer to each.
struct Answer {
  StreamId stream{};
  uint8_t slot = 0;
  uint8_t depth = kNoDepth;  // its hops from the source; kNoDepth refuses
  ClockInterval clock;       // from the source's clock to the parent's
};

// Child to parent: stop sending.
struct Release {
  StreamId stream{};
  uint8_t slot = 0;
};

using Note = std::variant<Adopt, Answer, Release>;

Bytes write_note(const Note& note);
bool starts_note(const Reader& in);
std::optional<Note> read_note(Reader& in);

}  // namespace tidemesh::lab
