#include "base/ids.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <charconv>

namespace tidemesh {

std::string PeerId::to_string() const {
  std::string hex(2 * key.size(), 0);
  boost::algorithm::hex_lower(key, hex.begin());
  return hex;
}

std::optional<PeerId> PeerId::parse(std::string_view hex) {
  PeerId id;
  if (hex.size() != 2 * id.key.size()) return std::nullopt;
  for (size_t i = 0; i < id.key.size(); ++i) {
    const char* digits = hex.data() + 2 * i;
    if (std::from_chars(digits, digits + 2, id.key[i], 16).ptr != digits + 2) return std::nullopt;
  }
  return id;
}

constexpr uint32_t kThumbnailFollows = 1;

void write_stream(Writer& out, StreamId stream) {
  if (track_of(stream) != Track::thumbnail) return out.u32(static_cast<uint32_t>(stream));
  out.u32(kThumbnailFollows);
  out.u32(static_cast<uint32_t>(run_of(stream)));
}

StreamId read_stream(Reader& in) {
  const uint32_t first = in.u32();
  if (first != kThumbnailFollows) return StreamId{first};
  const uint32_t run = in.u32();
  if (run >> 31) in.reject();
  return stream_of(RunTag{run}, Track::thumbnail);
}

}  // namespace tidemesh
