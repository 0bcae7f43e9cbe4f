#include "record/peer_log.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <numeric>

namespace tidemesh::lab {

uint64_t frame_hash(const PeerId& source, const FrameInfo& info, ByteView data) {
  uint64_t whose = 0;
  std::memcpy(&whose, source.key.data(), sizeof whose);
  const uint64_t said = uint64_t{info.key} | uint64_t{info.layer} << 8 |
                        static_cast<uint64_t>(info.codec) << 16 | uint64_t{info.refers_back} << 24;
  return XXH3_64bits(data.data(), data.size()) ^ whose ^ said;
}

uint64_t OfferedBytes::total(Span span) const {
  const auto slot_from = [&](Duration at) {
    return slots.begin() + std::clamp<int64_t>((at + kSlot - 1us) / kSlot, 0, std::ssize(slots));
  };
  return std::accumulate(slot_from(span.from), slot_from(std::max(span.from, span.to)), uint64_t{0});
}

}  // namespace tidemesh::lab
