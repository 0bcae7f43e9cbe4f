#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "webrtc/sctp_chunk.h"

struct socket;

namespace tidemesh::lab {

// The dialling end of an association in usrsctp, which was Firefox's SCTP and shares no code with ours. The
// library keeps its own time. Each association is for one thread.
class UsrsctpAssociation {
 public:
  // A message that expires is unordered, and is sent again for `lifetime`.
  explicit UsrsctpAssociation(Duration lifetime);
  UsrsctpAssociation(const UsrsctpAssociation&) = delete;
  ~UsrsctpAssociation();

  // Runs the timers of all associations. `now` counts from any moment, but always the same.
  static void handle_timeouts(Instant now);

  void handle_packet(ByteView packet);
  bool has_packet() const { return has_packet_; }
  Bytes take_packet();

  void send(webrtc::Message message);
  std::optional<webrtc::Message> poll_message();
  size_t buffered_bytes() const;
  bool is_open() const { return open_; }
  bool has_ended() const { return ended_; }

 private:
  friend struct Usrsctp;
  void flush();

  const Duration lifetime_;
  struct socket* socket_ = nullptr;
  std::deque<webrtc::Message> unsent_;  // the library's buffer is full
  Bytes partial_;
  std::deque<webrtc::Message> messages_;
  bool open_ = false;

  // A timer writes these from any thread, under the library's lock.
  std::deque<Bytes> packets_;
  std::atomic<bool> has_packet_ = false;
  std::atomic<bool> ended_ = false;
};

}  // namespace tidemesh::lab
