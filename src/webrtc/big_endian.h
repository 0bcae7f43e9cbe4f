#pragma once

#include <algorithm>
#include <array>

#include "base/bytes.h"

// STUN and SCTP put the high byte first, and pad their parts to four bytes.
namespace tidemesh::webrtc {

inline uint16_t read16(Reader& in) { return __builtin_bswap16(in.u16()); }
inline uint32_t read32(Reader& in) { return __builtin_bswap32(in.u32()); }
inline void write16(Bytes& out, size_t value) {
  Writer{out}.u16(__builtin_bswap16(static_cast<uint16_t>(value)));
}
// The low half of each.
void write32(Bytes& out, auto... values) {
  const std::array words{__builtin_bswap32(static_cast<uint32_t>(values))...};
  Writer{out}.bytes({reinterpret_cast<const uint8_t*>(words.data()), sizeof words});
}

inline void overwrite16(Bytes& out, size_t at, size_t value) {
  out[at] = static_cast<uint8_t>(value >> 8);
  out[at + 1] = static_cast<uint8_t>(value);
}

constexpr size_t padded(size_t bytes) { return (bytes + 3) / 4 * 4; }

// The last part of a packet may lack its padding.
inline ByteView read_padded(Reader& in, size_t count) {
  const ByteView value = in.bytes(count);
  in.bytes(std::min(padded(count) - count, in.rest().size()));
  return value;
}

}  // namespace tidemesh::webrtc
