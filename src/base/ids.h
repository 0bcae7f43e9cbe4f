#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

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

// A thumbnail is a camera's picture once more, small, for those who show it small.
enum class Track : uint8_t { video, speech, thumbnail };
inline constexpr std::array kTracks{Track::video, Track::speech, Track::thumbnail};

// One track of one run: bit 0 is set for speech, the next 31 are the run, and bit 32 is set for a thumbnail.
enum class StreamId : uint64_t {};

constexpr StreamId stream_of(RunTag run, Track track) {
  return StreamId{uint64_t{track == Track::thumbnail} << 32 | static_cast<uint32_t>(run) << 1 |
                  (track == Track::speech)};
}
constexpr RunTag run_of(StreamId stream) { return RunTag{static_cast<uint32_t>(stream) >> 1}; }
constexpr Track track_of(StreamId stream) {
  const auto bits = static_cast<uint64_t>(stream);
  return bits >> 32 ? Track::thumbnail : static_cast<Track>(bits & 1);
}
constexpr bool is_picture(StreamId stream) { return track_of(stream) != Track::speech; }
// A camera's thumbnail for its video, and its video for its thumbnail.
constexpr StreamId other_size(StreamId picture) {
  return stream_of(run_of(picture), track_of(picture) == Track::video ? Track::thumbnail : Track::video);
}

// Video and speech take four bytes. A thumbnail takes eight: the speech of run 0, which is nobody, and its
// run.
void write_stream(Writer& out, StreamId stream);
StreamId read_stream(Reader& in);
constexpr size_t words_of(StreamId stream) { return track_of(stream) == Track::thumbnail ? 2 : 1; }

// Counts a stream's frames from 0. At 50 frames a second it lasts for 2.7 years.
using FrameNumber = uint32_t;

}  // namespace tidemesh
