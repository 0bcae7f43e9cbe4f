#pragma once

#include <vector>

#include "base/status.h"

// How well somebody has lately heard and seen. It is their own word, so only the chairs' overview rests on
// it.
namespace tidemesh {

// The first bytes of a PeerId. Unlike a run, it stays the same when a guest moves to another host.
enum class ShortId : uint32_t {};
inline ShortId short_id(const PeerId& id) { return ShortId{Reader{id.key}.u32()}; }

// Its counts are of the time since the one before.
struct Playback {
  static constexpr size_t kMostStreams = 96;
  struct Stream {
    ShortId source{};
    bool is_speech = false;
    StreamState state = StreamState::playing;
    uint16_t played = 0;
    uint16_t missed = 0;
  };

  uint16_t delay_ms = 0;  // of a typical frame
  uint16_t dropped = 0;   // frames that came in time, and that the player was too slow for
  uint16_t lag_ms = 0;    // how late the player's timers are
  std::vector<Stream> streams{};
};

// What a viewer's node, or a guest's host, knows that would explain a bad Playback.
struct Circumstances {
  bool is_busy = false;
  bool is_far = false;
  bool has_short_downlink = false;
  bool is_silent = false;  // nothing comes from the guest
  size_t reduced = 0;      // pictures that come smaller than they were wanted
};

}  // namespace tidemesh
