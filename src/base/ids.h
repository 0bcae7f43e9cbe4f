#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tidemesh {

// A participant: its Ed25519 public key. It outlives restarts for as long as the state folder does.
struct PeerId {
  std::array<uint8_t, 32> key{};

  auto operator<=>(const PeerId&) const = default;
  std::string to_string() const;  // 64 hex digits
  static std::optional<PeerId> parse(std::string_view hex);
};

// One run of a participant, from a start to a stop: 31 random bits, never zero. It is the name that
// the wire uses, so nothing from before a restart can be mistaken for something after it.
enum class RunTag : uint32_t {};

enum class Track : uint8_t { video, speech };

// One track of one run.
enum class StreamId : uint32_t {};

constexpr StreamId stream_of(RunTag run, Track track) {
  return StreamId{static_cast<uint32_t>(run) << 1 | static_cast<uint32_t>(track)};
}
constexpr RunTag run_of(StreamId stream) { return RunTag{static_cast<uint32_t>(stream) >> 1}; }
constexpr Track track_of(StreamId stream) { return static_cast<Track>(static_cast<uint32_t>(stream) & 1); }

// Counts a stream's frames from 0. At 50 frames a second it lasts for 2.7 years.
using FrameNumber = uint32_t;

}  // namespace tidemesh
