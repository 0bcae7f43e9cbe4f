// An Opus packet's table of contents (RFC 6716, 3.1). In RTP (RFC 7587) it travels as it is.

#include "media/opus.h"

namespace tidemesh::media {
namespace {

constexpr Duration kLongestPacket = 120ms;

Duration frame_duration(unsigned configuration) {
  constexpr std::array<Duration, 4> kSilk{10ms, 20ms, 40ms, 60ms};
  constexpr std::array<Duration, 4> kCelt{2500us, 5ms, 10ms, 20ms};
  if (configuration < 12) return kSilk[configuration % 4];
  if (configuration < 16) return kSilk[configuration % 2];  // hybrid
  return kCelt[configuration % 4];
}

Result<Role> inspect(ByteView frame) {
  if (!opus_duration(frame)) return fail("it is not Opus; with ffmpeg, encode it with -c:a libopus");
  return Role::standalone;
}

Result<> unpack(ByteView payload, Bytes& frame) {
  Writer{frame}.bytes(payload);
  return {};
}

std::vector<Bytes> pack(ByteView frame) { return {Bytes(frame.begin(), frame.end())}; }

}  // namespace

const Format kOpus{Codec::opus, Track::speech, "Opus", 48'000, 111, "opus/48000/2",
                   "",          unpack,        pack,   inspect};

std::optional<Duration> opus_duration(ByteView packet) {
  Reader reader{packet};
  const uint8_t contents = reader.u8();
  const int code = contents & 3;
  const int frames = code == 0 ? 1 : code < 3 ? 2 : reader.u8() & 0x3f;
  const Duration duration = frames * frame_duration(contents >> 3);
  return reader.ok() && frames > 0 && duration <= kLongestPacket ? std::optional{duration} : std::nullopt;
}

}  // namespace tidemesh::media
