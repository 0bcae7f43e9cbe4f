#include "media/rtp.h"

#include "platform/inet.h"

#include <array>

namespace tidemesh::media {
namespace {

constexpr uint8_t kVersion2 = 0x80;
constexpr uint8_t kHasPadding = 0x20;
constexpr uint8_t kHasExtension = 0x10;
constexpr uint8_t kMarker = 0x80;
constexpr uint8_t kSenderReportType = 200;
constexpr uint8_t kDescriptionType = 202;
constexpr uint8_t kGoodbyeType = 203;
constexpr uint8_t kCountOfSenders = 0x1f;
// The item CNAME, and the zeros that end the list and fill its word. All tracks have the same name, which
// tells a receiver to play them in step (RFC 3550, 6.1 and 6.5.1).
constexpr std::array<uint8_t, 12> kName{1, 8, 't', 'i', 'd', 'e', 'm', 'e', 's', 'h', 0, 0};

}  // namespace

bool is_rtcp(ByteView datagram) { return datagram.size() >= 2 && datagram[1] >= 192 && datagram[1] <= 223; }

std::vector<uint32_t> goodbyes_in(ByteView datagram) {
  std::vector<uint32_t> senders;
  for (Reader reader{datagram}; is_rtcp(datagram) && reader.ok() && !reader.empty();) {
    const uint8_t count = reader.u8() & kCountOfSenders;
    const uint8_t type = reader.u8();
    Reader body{reader.bytes(4 * size_t{ntohs(reader.u16())})};
    for (uint8_t read = 0; type == kGoodbyeType && read < count && body.rest().size() >= 4; ++read)
      senders.push_back(ntohl(body.u32()));
  }
  return senders;
}

Result<RtpPacket> parse_rtp(ByteView datagram) {
  Reader reader{datagram};
  const uint8_t flags = reader.u8();
  const uint8_t type = reader.u8();
  RtpPacket packet{.marker = (type & kMarker) != 0,
                   .payload_type = static_cast<uint8_t>(type & ~kMarker),
                   .sequence = ntohs(reader.u16()),
                   .timestamp = ntohl(reader.u32()),
                   .sender = ntohl(reader.u32())};
  reader.bytes(4 * (flags & 0x0f));  // contributing sources
  if (flags & kHasExtension) {
    reader.u16();  // its profile
    reader.bytes(4 * ntohs(reader.u16()));
  }
  const ByteView rest = reader.rest();
  const size_t padding = (flags & kHasPadding) && !rest.empty() ? rest.back() : 0;
  if (!reader.ok() || (flags & 0xc0) != kVersion2 || padding > rest.size()) {
    return fail("it is not RTP; with ffmpeg, send it with -f rtp");
  }
  packet.payload = rest.first(rest.size() - padding);
  return packet;
}

Bytes write_rtp(const RtpPacket& packet) {
  Bytes datagram;
  Writer writer{datagram};
  writer.u8(kVersion2);
  writer.u8(packet.payload_type | (packet.marker ? kMarker : 0));
  writer.u16(htons(packet.sequence));
  writer.u32(htonl(packet.timestamp));
  writer.u32(htonl(packet.sender));
  writer.bytes(packet.payload);
  return datagram;
}

Bytes write_rtcp(const SenderReport& report) {
  const auto seconds = static_cast<uint32_t>(report.shared_time / 1s);
  const auto fraction = static_cast<uint32_t>(to_seconds(report.shared_time % 1s) * 0x1p32);
  const std::array words{report.sender,    seconds,        fraction,
                         report.timestamp, report.packets, report.payload_bytes};
  Bytes datagram{kVersion2, kSenderReportType};
  Writer writer{datagram};
  writer.u16(htons(words.size()));
  for (const uint32_t word : words) writer.u32(htonl(word));
  writer.u8(kVersion2 | 1);  // of one sender
  writer.u8(kDescriptionType);
  writer.u16(htons(1 + kName.size() / 4));
  writer.u32(htonl(report.sender));
  writer.bytes(kName);
  return datagram;
}

}  // namespace tidemesh::media
