#pragma once

#include "base/time.h"
#include "webrtc/big_endian.h"

namespace tidemesh::webrtc {

// What is left of a datagram inside DTLS, in whole words. Over IPv4 that makes 1,257 bytes, where RFC 8831, 5
// would begin at 1,200 and probe upwards. Browsers send as much and never probe, so a narrower path fails
// either way. Both ends therefore begin with a full packet, and the page turns to TCP if one does not come.
inline constexpr size_t kMaxPacketBytes = 1192;
inline constexpr size_t kPacketHeaderBytes = 12;
inline constexpr size_t kDataHeaderBytes = 16;
inline constexpr size_t kMaxFragmentBytes = kMaxPacketBytes - kPacketHeaderBytes - kDataHeaderBytes;

enum class Chunk : uint8_t {
  data = 0,
  init = 1,
  init_ack = 2,
  sack = 3,
  heartbeat = 4,
  heartbeat_ack = 5,
  abort = 6,
  shutdown = 7,
  cookie_echo = 10,
  cookie_ack = 11,
  shutdown_complete = 14,
  forward_tsn = 192,
};

// Of a data chunk.
inline constexpr uint8_t kEnds = 1;
inline constexpr uint8_t kBegins = 2;
inline constexpr uint8_t kUnordered = 4;
inline constexpr uint8_t kAckAtOnce = 8;

// A transmission sequence number, with the upper bits that the wire leaves out.
using Tsn = int64_t;
inline Tsn read_tsn(Reader& in, Tsn near) {
  return near + static_cast<int32_t>(read32(in) - static_cast<uint32_t>(near));
}

// `write_body` appends to the packet.
void write_chunk(Bytes& packet, Chunk type, uint8_t flags, const auto& write_body) {
  const size_t start = packet.size();
  write32(packet, static_cast<uint32_t>(type) << 24 | uint32_t{flags} << 16);
  write_body();
  overwrite16(packet, start + 2, packet.size() - start);
  packet.resize(padded(packet.size()));
}

struct Message {
  uint16_t channel = 0;
  Bytes bytes;
  // One that expires is unordered, and is sent again only until then. The others arrive in order.
  Instant expires = kNever;
  bool urgent = false;  // it goes ahead of those that wait
  Tsn came_as = 0;      // its last fragment's, if it was received
};

}  // namespace tidemesh::webrtc
