#include "sim/tcp_stream.h"

#include <xxhash.h>

namespace tidemesh::lab {
namespace {

constexpr Duration kRepeatSynAfter = 1s;
// The system's buffer and the daemon's own: see daemon/guest_tcp.cpp.
constexpr size_t kBufferBytes = (64 + 16) << 10;
// RFC 9438, 4.3 and 4.6. A real segment has 1,448 bytes.
constexpr double kKeptAfterLoss = 0.7;
constexpr double kGainEachRttBytes = 0.53 * 1448;
constexpr double kLeastWindowBytes = 2 * 1448;

uint32_t checksum_of(ByteView bytes) { return XXH32(bytes.data(), bytes.size(), 0); }

}  // namespace

bool TcpStream::has_room() const { return unsent_.size() + carrier_.reliable_bytes() < kBufferBytes; }

void TcpStream::send(ByteView packet) {
  if (!has_room()) return;
  cost_.hand_over(packet.size());
  unsent_.insert(unsent_.end(),
                 {static_cast<uint8_t>(packet.size() >> 8), static_cast<uint8_t>(packet.size())});
  unsent_.insert(unsent_.end(), packet.begin(), packet.end());
}

std::optional<Bytes> TcpStream::poll_packet() {
  Reader in{unread_};
  const ByteView view = in.bytes(webrtc::read16(in));
  if (!in.ok()) return std::nullopt;
  Bytes packet{view.begin(), view.end()};
  unread_.erase(unread_.begin(), unread_.end() - std::ssize(in.rest()));
  return packet;
}

void TcpStream::handle_segment(Instant now, ByteView segment) {
  Reader in{segment};
  if (const uint32_t checksum = in.u32(); checksum != checksum_of(in.rest())) return;
  heard_at_ = now;
  if (in.empty()) {
    if (carrier_.is_open()) *this = TcpStream{Role::dials};
    return;
  }
  const webrtc::Chunk first{in.rest()[webrtc::kPacketHeaderBytes]};
  owes_reset_ = !carrier_.is_open() && (first == webrtc::Chunk::data || first == webrtc::Chunk::sack);
  carrier_.handle_packet(now, in.rest());
  if (carrier_.is_open()) connect_at_ = kNever;
  while (const std::optional<webrtc::Message> piece = carrier_.poll_message())
    Writer{unread_}.bytes(piece->bytes);
  adjust_window();
}

void TcpStream::adjust_window() {
  const LineReport report = carrier_.take_report();
  const auto acked = static_cast<double>(report.delivered_bytes);
  acked_bytes_ += report.delivered_bytes;
  if (acked_bytes_ < recovered_at_) return;
  if (report.lost_bytes > 0) {
    window_bytes_ = std::max(window_bytes_ * kKeptAfterLoss, kLeastWindowBytes);
    recovered_at_ = sent_bytes_;
  } else if (!unsent_.empty()) {
    window_bytes_ += recovered_at_ == 0 ? acked : kGainEachRttBytes * acked / window_bytes_;
  }
}

bool TcpStream::may_send() const {
  return carrier_.is_open() && !unsent_.empty() &&
         static_cast<double>(sent_bytes_ - acked_bytes_) < window_bytes_;
}

bool TcpStream::poll_segment(Instant now, Datagram& out) {
  if (now >= connect_at_) {
    carrier_.connect();
    connect_at_ = now + kRepeatSynAfter;
  }
  if (may_send()) {
    const size_t size = std::min(unsent_.size(), webrtc::kMaxFragmentBytes);
    const auto end = unsent_.begin() + static_cast<ptrdiff_t>(size);
    carrier_.send({.bytes{unsent_.begin(), end}});
    unsent_.erase(unsent_.begin(), end);
    sent_bytes_ += size;
  }
  const Bytes packet = carrier_.poll_packet(now);
  if (packet.empty() && !std::exchange(owes_reset_, false)) return false;
  Bytes segment;
  Writer{segment}.u32(checksum_of(packet));
  Writer{segment}.bytes(packet);
  out.size = segment.size();
  wire_bytes_ += out.packet_bytes();
  std::ranges::copy(segment, out.bytes.begin());
  return true;
}

Instant TcpStream::next_wake() const {
  return may_send() || owes_reset_ ? kLongAgo : std::min(connect_at_, carrier_.next_wake());
}

TcpStream* TcpStreams::find(const Address& far) {
  const auto found = streams_.find(far);
  return found == streams_.end() ? nullptr : &found->second;
}

bool TcpStreams::has_room(const Address& far) const {
  return !streams_.contains(far) || (streams_.at(far).has_room() && !streams_.at(far).is_held_back());
}

std::vector<Bytes> TcpStreams::handle_segment(Instant now, const Address& from, ByteView segment) {
  std::vector<Bytes> packets;
  TcpStream* stream = find(from);
  if (!stream) return packets;
  stream->handle_segment(now, segment);
  while (std::optional<Bytes> packet = stream->poll_packet()) packets.push_back(std::move(*packet));
  return packets;
}

bool TcpStreams::poll_segment(Instant now, Datagram& out) {
  for (auto& [far, stream] : streams_) {
    out.to = far;
    if (stream.poll_segment(now, out)) return true;
  }
  return false;
}

Instant TcpStreams::next_wake() const {
  Instant at = kNever;
  for (const auto& [far, stream] : streams_) at = std::min(at, stream.next_wake());
  return at;
}

size_t TcpStreams::take_uncounted_bytes() {
  size_t bytes = 0;
  for (auto& [far, stream] : streams_) bytes += stream.take_uncounted_bytes();
  return bytes;
}

void TcpStreams::close_those_silent_since(Instant then) {
  std::erase_if(streams_, [&](const auto& each) { return each.second.heard_at() < then; });
}

}  // namespace tidemesh::lab
