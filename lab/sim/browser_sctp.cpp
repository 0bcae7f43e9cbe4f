#include "sim/browser_sctp.h"

namespace tidemesh::lab {
namespace {

using namespace webrtc;

// Chromium's.
constexpr Duration kRepeatOpeningAfter = 1s;
constexpr Duration kAckDelay = 200ms;
constexpr size_t kAckWithoutGapsBytes = 16;

}  // namespace

void BrowserSctp::handle_packet(Instant now, ByteView packet) {
  bool has_data = false;
  for (Reader in{packet.subspan(kPacketHeaderBytes)}; !in.empty();) {
    const Chunk type{in.u8()};
    const uint8_t flags = in.u8();
    handle_chunk(now, type, flags, Reader{read_padded(in, static_cast<uint16_t>(read16(in) - 4))});
    has_data |= type == Chunk::data || type == Chunk::forward_tsn;
  }
  if (has_data && open_)
    ack_at_ = std::min(ack_at_, ++unacked_packets_ > 1 || has_gap_ ? now : now + kAckDelay);
}

void BrowserSctp::handle_chunk(Instant now, Chunk type, uint8_t flags, Reader body) {
  if (type == Chunk::init_ack && !std::exchange(answered_, true)) {
    body.bytes(12);  // its tag, window and channels
    expected_ = read32(body);
    receiver_ = SctpReceiver{expected_};
    opening_at_ = now;
  } else if (type == Chunk::cookie_ack) {
    open_ = true;
    opening_at_ = kNever;
  } else if (type == Chunk::data && open_) {
    Reader header = body;
    const uint32_t tsn = read32(header);
    if (std::exchange(expected_, tsn + 1) != tsn || (flags & kAckAtOnce)) ack_at_ = now;
    receiver_.handle_data(flags, body);
  } else if (type == Chunk::forward_tsn && open_) {
    receiver_.handle_forward(body);
  } else if (type == Chunk::sack && open_) {
    sender_.handle_ack(now, body);
  }
}

void BrowserSctp::write_opening(Instant now, Bytes& packet) {
  opening_at_ = now + kRepeatOpeningAfter;
  write_chunk(packet, answered_ ? Chunk::cookie_echo : Chunk::init, 0, [&] {
    for (const uint32_t field : {tag_, uint32_t{SctpReceiver::kWindowBytes}, UINT32_MAX, tag_})
      write32(packet, field);
  });
}

// A node reads nothing in a packet's header.
Bytes BrowserSctp::poll_packet(Instant now) {
  if (now < next_wake()) return {};
  Bytes packet(kPacketHeaderBytes);
  if (!open_) {
    write_opening(now, packet);
    return packet;
  }
  if (receiver_.owes_ack()) {
    receiver_.write_ack(packet);
    has_gap_ = packet.size() > kPacketHeaderBytes + kAckWithoutGapsBytes;
    unacked_packets_ = 0;
    ack_at_ = kNever;
  }
  sender_.write(now, packet);
  return packet.size() > kPacketHeaderBytes ? packet : Bytes{};
}

Instant BrowserSctp::next_wake() const {
  return open_ ? std::min(ack_at_, sender_.next_wake()) : opening_at_;
}

}  // namespace tidemesh::lab
