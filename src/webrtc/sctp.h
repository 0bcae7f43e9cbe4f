#pragma once

#include "base/rate.h"
#include "webrtc/sctp_receiver.h"
#include "webrtc/sctp_sender.h"

namespace tidemesh::webrtc {

// The time to hand a packet in with. Round trips then leave out a batch's wait, and yet the clock does not go
// back by a whole pause.
inline Instant time_of_arrival(Instant now, Instant arrived) { return std::max(arrived, now - 10ms); }

// As much of SCTP (RFC 9260) as carries data channels that both ends have agreed on beforehand. It runs
// inside DTLS, which has proved who is at the other end and that its packets are whole. A value with no
// clock.
//
// What it leaves out, and why:
// - Checking the tag and the checksum (8.5, 6.8). One DTLS connection carries one association, and guards
//   it better. RFC 9653 drops the checksum for the same reason.
// - The exchange that follows SHUTDOWN (9.2). Either end closes DTLS, whose alert says the same.
// - Resetting one stream (RFC 8831, 6.7). It is not offered, and the page closes only all channels at once.
// - Doing without FORWARD TSN. Every peer with data channels must have it (RFC 8831, 6.1).
// - Reporting unknown chunks (3.2). A peer may send only the extensions that were offered.
class Sctp {
 public:
  explicit Sctp(uint32_t random) : tag_(random | 1), sender_(tag_) {}

  // A browser does this, so a node need not. Repeat it until is_open().
  void connect();
  // Returns how many fragments it may have gone through, beyond those that an honest packet may.
  size_t handle_packet(Instant now, ByteView packet);
  // Empty if there is nothing to send. It is written in the memory of `packet`.
  Bytes poll_packet(Instant now, Bytes packet = {});
  Instant next_wake() const;
  // For a thin line, from now on. What expires is sent at once, and only once. Acknowledgements and all else
  // wait to go with it, and for room within that rate, which counts every header.
  void limit_to(Rate rate);
  bool is_limited() const { return limit_.has_value(); }
  // See SctpReceiver. On a long line a browser takes each loss for a timeout, and then holds speech back.
  void excuse(Tsn after, Tsn before, size_t lost) { receiver_.excuse(after, before, lost); }
  void forgive_losses() { receiver_.forgive_losses(); }

  void send(Message message) { sender_.send(std::move(message)); }
  std::optional<Message> poll_message() { return receiver_.poll_message(); }
  size_t reliable_bytes() const { return sender_.reliable_bytes(); }
  size_t reliable_waiting() const { return sender_.reliable_waiting(); }
  void hold_back() { sender_.hold_back(); }
  LineReport take_report() { return sender_.take_report(); }
  // Hints, for a little before handle_packet() and poll_packet().
  void expect_packet() const { sender_.expect_ack(); }
  void expect_poll() const { sender_.expect_write(); }

  bool is_open() const { return open_; }
  bool has_ended() const { return ended_; }

 private:
  struct Limit {
    Rate rate;
    Instant spent_until = kLongAgo;
    Instant sent_at = kLongAgo;
  };

  size_t room_at(Instant now);
  void handle_chunk(Instant now, Chunk type, uint8_t flags, Reader body);
  bool read_init(Reader& body);
  void write_init(Chunk type);
  void reply(Chunk type, ByteView body);

  uint32_t tag_;  // and the first TSN
  uint32_t their_tag_ = 0;
  SctpSender sender_;
  SctpReceiver receiver_;
  Bytes reply_;  // one chunk, which travels alone
  std::optional<Limit> limit_;
  bool open_ = false;
  bool ended_ = false;
};

}  // namespace tidemesh::webrtc
