#include "webrtc/sctp.h"

#include <isa-l/crc.h>

namespace tidemesh::webrtc {
namespace {

constexpr uint16_t kPort = 5000;
constexpr uint16_t kChannels = 16;
constexpr size_t kLongestEcho = 512;
// For a whole packet, which can hold 147 chunks. The largest frame has 226 fragments, and an honest packet
// has an acknowledgement and a few chunks of data.
constexpr size_t kUsualSteps = 1024;
// Under a limit. IPv6, UDP and DTLS come to this.
constexpr size_t kOuterHeaderBytes = 85;
// A field line's speech comes a little more often.
constexpr Duration kWaitForCompany = 140ms;
enum Parameter : uint16_t { cookie = 7, extensions = 0x8008, forward_tsn_supported = 0xc000 };

void write_parameter(Bytes& out, Parameter type, const Bytes& value) {
  out.resize(padded(out.size()));
  write16(out, type);
  write16(out, 4 + value.size());
  Writer{out}.bytes(value);
}

}  // namespace

void Sctp::connect() { their_tag_ == 0 ? write_init(Chunk::init) : reply(Chunk::cookie_echo, Bytes(4)); }

size_t Sctp::handle_packet(Instant now, ByteView packet) {
  size_t steps = 0;
  Reader in{packet};
  in.bytes(kPacketHeaderBytes);
  while (!in.empty() && !ended_) {
    const Chunk type{in.u8()};
    const uint8_t flags = in.u8();
    const ByteView body = read_padded(in, static_cast<uint16_t>(read16(in) - 4));
    steps += type == Chunk::sack ? sender_.in_flight() : receiver_.held();
    // Beyond the standard's own, a type's top bit says whether the rest can be read without it (3.2).
    if (type > Chunk::shutdown_complete && static_cast<uint8_t>(type) < 0x80) break;
    if (in.ok()) handle_chunk(now, type, flags, Reader{body});
  }
  return steps - std::min(steps, kUsualSteps);
}

void Sctp::handle_chunk(Instant now, Chunk type, uint8_t flags, Reader body) {
  switch (type) {
    case Chunk::init:
      if (read_init(body)) write_init(Chunk::init_ack);
      break;
    case Chunk::init_ack:
      if (read_init(body)) reply(Chunk::cookie_echo, Bytes(4));
      break;
    case Chunk::cookie_echo:
      if (their_tag_ != 0) reply(Chunk::cookie_ack, {});
      [[fallthrough]];
    case Chunk::cookie_ack:
      open_ = their_tag_ != 0;
      break;
    case Chunk::data:
      ended_ = open_ && !receiver_.handle_data(flags, body);
      break;
    case Chunk::forward_tsn:
      if (open_) receiver_.handle_forward(body);
      break;
    case Chunk::sack:
      if (open_) sender_.handle_ack(now, body);
      break;
    case Chunk::heartbeat:
      if (open_ && body.rest().size() <= kLongestEcho) reply(Chunk::heartbeat_ack, body.rest());
      break;
    case Chunk::abort:
    case Chunk::shutdown:
      ended_ = true;
      break;
    default:
      break;
  }
}

bool Sctp::read_init(Reader& body) {
  const uint32_t tag = read32(body);
  const uint32_t window = read32(body);
  read32(body);  // how many channels it has
  const uint32_t first = read32(body);
  if (!body.ok() || tag == 0 || open_) return false;
  their_tag_ = tag;
  sender_.set_window(window);
  receiver_ = SctpReceiver{first};
  return true;
}

void Sctp::write_init(Chunk type) {
  Bytes body;
  write32(body, tag_);
  write32(body, SctpReceiver::kWindowBytes);
  write16(body, kChannels);
  write16(body, kChannels);
  write32(body, tag_);
  // The cookie holds nothing, since DTLS has done its job.
  if (type == Chunk::init_ack) write_parameter(body, cookie, Bytes(4));
  write_parameter(body, extensions, {static_cast<uint8_t>(Chunk::forward_tsn)});
  write_parameter(body, forward_tsn_supported, {});
  reply(type, body);
}

void Sctp::reply(Chunk type, ByteView body) {
  reply_.clear();
  write_chunk(reply_, type, 0, [&] { Writer{reply_}.bytes(body); });
}

void Sctp::limit_to(Rate rate) {
  if (!limit_) limit_ = Limit{rate};
  limit_->rate = rate;
  sender_.be_thrifty();
}

size_t Sctp::room_at(Instant now) {
  if (!limit_) return SIZE_MAX;
  limit_->spent_until = std::max(limit_->spent_until, now - kWaitForCompany);
  if (now < limit_->spent_until) return 0;
  return kOuterHeaderBytes + static_cast<size_t>(limit_->rate.bytes_in(now - limit_->spent_until));
}

Bytes Sctp::poll_packet(Instant now, Bytes packet) {
  packet.clear();
  if (now < next_wake()) return packet;
  const size_t room = room_at(now);
  packet.reserve(kMaxPacketBytes);
  const bool is_init = !reply_.empty() && Chunk{reply_[0]} == Chunk::init;
  write32(packet, uint32_t{kPort} << 16 | kPort, is_init ? 0 : their_tag_, 0);
  if (!reply_.empty()) {
    Writer{packet}.bytes(std::exchange(reply_, {}));
  } else {
    if (receiver_.owes_ack()) receiver_.write_ack(packet);
    sender_.write(now, packet, room);
  }
  if (limit_) limit_->sent_at = now;
  if (packet.size() == kPacketHeaderBytes) return {};
  if (limit_)
    limit_->spent_until += limit_->rate.time_for(static_cast<double>(packet.size() + kOuterHeaderBytes));
  const uint32_t checksum = ~crc32_iscsi(packet.data(), static_cast<int>(packet.size()), UINT32_MAX);
  std::memcpy(&packet[8], &checksum, sizeof checksum);
  return packet;
}

Instant Sctp::next_wake() const {
  if (ended_) return kNever;
  if (!reply_.empty()) return kLongAgo;
  const Instant wanted = receiver_.owes_ack() ? kLongAgo : open_ ? sender_.next_wake() : kNever;
  if (!limit_ || sender_.has_expiring()) return wanted;
  return std::max({wanted, limit_->spent_until, limit_->sent_at + kWaitForCompany});
}

}  // namespace tidemesh::webrtc
