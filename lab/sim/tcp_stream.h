#pragma once

#include <deque>

#include "base/datagram.h"
#include "webrtc/sctp.h"
#include "webrtc/tcp_cost.h"

namespace tidemesh::lab {

// One end of a simulated TCP connection that carries packets, each led by its length (RFC 4571). One lost
// segment holds up all that follow it, and narrows the window as CUBIC's does on a short, lossy path.
// Segments travel in one ordered channel of our SCTP, which finds losses as Linux's TCP does (RFC 8985), and
// has headers of about the same size.
// After a change of address the other end resets it, with an empty segment, and it dials again as Chromium
// does.
class TcpStream {
 public:
  enum class Role : uint8_t { dials, accepts };
  explicit TcpStream(Role role) : connect_at_(role == Role::dials ? kLongAgo : kNever) {}

  bool has_room() const;
  bool is_held_back() const { return unsent_.size() >= webrtc::kMostUnsentTcpBytes; }
  // Without room, it is dropped.
  void send(ByteView packet);
  std::optional<Bytes> poll_packet();

  void handle_segment(Instant now, ByteView segment);
  // Leaves `out.to` as it is.
  bool poll_segment(Instant now, Datagram& out);
  Instant next_wake() const;
  Instant heard_at() const { return heard_at_; }
  size_t take_uncounted_bytes() { return cost_.take_uncounted(wire_bytes_ + unsent_.size()); }

 private:
  bool may_send() const;
  void adjust_window();

  webrtc::Sctp carrier_{1};
  Instant connect_at_;
  Instant heard_at_ = kLongAgo;
  bool owes_reset_ = false;
  std::deque<uint8_t> unsent_;
  Bytes unread_;
  double window_bytes_ = 10 * webrtc::kMaxFragmentBytes;
  webrtc::TcpCost cost_;
  uint64_t wire_bytes_ = 0;
  size_t sent_bytes_ = 0;
  size_t acked_bytes_ = 0;
  size_t recovered_at_ = 0;  // in bytes; zero until the first loss
};

// Those of one socket, by the other end's address.
class TcpStreams {
 public:
  // Or finds it.
  TcpStream& open(const Address& far, TcpStream::Role role) {
    return streams_.try_emplace(far, role).first->second;
  }
  // Null if there is none.
  TcpStream* find(const Address& far);
  // True of an address that has no stream.
  bool has_room(const Address& far) const;
  // Gives the packets that are now whole.
  std::vector<Bytes> handle_segment(Instant now, const Address& from, ByteView segment);
  bool poll_segment(Instant now, Datagram& out);
  Instant next_wake() const;
  size_t take_uncounted_bytes();
  void close_those_silent_since(Instant then);

 private:
  std::map<Address, TcpStream> streams_;
};

}  // namespace tidemesh::lab
