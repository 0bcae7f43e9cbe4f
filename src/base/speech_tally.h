#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

// How speech is counted at its source. See docs/protocol.md#tallies.
namespace tidemesh {

// Asks every node for its tallies. It is passed on, and they come back the way that it went.
struct AskTallies {
  RunTag asker{};
  uint64_t round = 0;

  static void fields(auto& code, auto& m) { code(m.asker, m.round); }
};

// What a node says of its own microphone, or of a guest's. Times count back from when it heard that round.
struct SpeechTally {
  static constexpr uint64_t kLongestMs = 1 << 28;  // three days

  RunTag run{};
  uint64_t round = 0;
  uint64_t frames = 0;               // the number of the next
  uint64_t open_ms = 0;              // for so long the microphone has given no account of itself
  uint64_t doubted_ms = kLongestMs;  // the last time that it never accounted for ended so long ago
  bool microphone = false;
  bool has_guests = false;
  // It is somebody else's voice, which the node has heard in the last `open_ms`, while it heard no round.
  bool is_hearsay = false;

  static uint64_t ms_between(Instant then, Instant now) {
    return then >= now ? 0 : std::min(static_cast<uint64_t>((now - then) / 1ms), kLongestMs);
  }
  static void fields(auto& code, auto& m) {
    code(m.run, m.round, m.frames, m.open_ms, m.doubted_ms, m.microphone, m.has_guests, m.is_hearsay);
    code.require(m.frames <= UINT32_MAX && m.open_ms <= kLongestMs && m.doubted_ms <= kLongestMs);
  }
};

struct SpeechTallies {
  static constexpr size_t kMost = 24;  // so that the longest fit a letter

  RunTag asker{};
  std::vector<SpeechTally> tallies;

  static void fields(auto& code, auto& m) {
    code(m.asker, m.tallies);
    code.require(m.tallies.size() <= kMost);
  }
};

// A time for which no tally says what somebody has said.
struct UnknownSpan {
  PeerId source;  // zero for somebody of whom this node has never heard
  Instant from;
  Instant to;
  // They fell silent alone, with no microphone on and no guests. So nobody in the call can have heard them.
  bool is_alone = false;
  bool is_awaited = false;  // their tally may be on its way
};

}  // namespace tidemesh
