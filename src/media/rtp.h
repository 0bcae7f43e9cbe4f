#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"

// RTP packets (RFC 3550), as far as a feed to or from a program on the same machine needs them.
namespace tidemesh::media {

inline constexpr size_t kMaxRtpPayloadBytes = 1200;

struct RtpPacket {
  bool marker = false;  // in video: the last packet of its frame
  uint8_t payload_type = 0;
  uint16_t sequence = 0;
  uint32_t timestamp = 0;
  uint32_t sender = 0;  // the SSRC
  ByteView payload;
};

// Some senders put their RTCP on the media's port.
bool is_rtcp(ByteView datagram);
// The senders who say goodbye in that RTCP.
std::vector<uint32_t> goodbyes_in(ByteView datagram);
// The payload points into `datagram`.
Result<RtpPacket> parse_rtp(ByteView datagram);
Bytes write_rtp(const RtpPacket& packet);

// Ties one track's timestamps to a clock that all tracks share, which is how a receiver gets lip sync.
struct SenderReport {
  uint32_t sender = 0;
  Duration shared_time{};
  uint32_t timestamp = 0;
  uint32_t packets = 0;
  uint32_t payload_bytes = 0;
};
Bytes write_rtcp(const SenderReport& report);

}  // namespace tidemesh::media
