#pragma once

#include "sim/browser_sender.h"
#include "webrtc/sctp_receiver.h"

namespace tidemesh::lab {

// A browser's end of an association, for the simulator: a value with no clock or dice.
class BrowserSctp {
 public:
  explicit BrowserSctp(uint32_t random) : tag_(random | 1), sender_(tag_) {}

  void connect() { opening_at_ = kLongAgo; }
  void handle_packet(Instant now, ByteView packet);
  // Empty if there is nothing to send.
  Bytes poll_packet(Instant now);
  Instant next_wake() const;

  void send(webrtc::Message message) { sender_.send(std::move(message)); }
  std::optional<webrtc::Message> poll_message() { return receiver_.poll_message(); }
  size_t buffered_bytes() const { return sender_.buffered_bytes(); }
  bool is_open() const { return open_; }

 private:
  void handle_chunk(Instant now, webrtc::Chunk type, uint8_t flags, Reader body);
  void write_opening(Instant now, Bytes& packet);

  const uint32_t tag_;  // and the first TSN
  BrowserSender sender_;
  webrtc::SctpReceiver receiver_;
  bool answered_ = false;
  bool open_ = false;
  Instant opening_at_ = kNever;

  uint32_t expected_ = 0;  // the TSN that would come next
  bool has_gap_ = false;
  int unacked_packets_ = 0;
  Instant ack_at_ = kNever;
};

}  // namespace tidemesh::lab
